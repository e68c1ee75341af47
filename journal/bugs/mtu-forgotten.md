# The first start's `--mtu` was lost at a restart

Found by a tester, a model that had written none of the code. It showed if the controller restarted before `topology apply`.

**Cause.** Until there was a topology, every term wrote the flags' defaults over the settings.

**Fix.** Only flags that were given are written, and each disk remembers them, in case it restarts before it has led. `--slowdown` too.

**Test.** `test_the_first_starts_flags_hold_until_there_is_a_topology`.
