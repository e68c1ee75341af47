# A restarted host's ranks were split with a drained host

Found by a tester, a model that had written none of the code. It came with [an earlier fix](restarted-job-ignores-its-spare.md).

**How it showed.** A job of one host was drained to its spare, which was then killed and came back. One of its two ranks went to the drained host, and stayed there.

**Cause.** Any idle process could take the rank of a restarted one that had yet to ask.

**Fix.** Once a restarted process stands for a part of a place, no other host takes the rest.

**Test.** `test_a_place_whose_processes_restart_in_turn_is_not_split_with_a_drained_host` in `tests/client/simulation/test_idle_spares.py`.
