# `counted` was true on a rank that had given up its step

Testers, which were models, showed it twice. One rank aborted after `join(2)`, and applied NaN. Another's argument raised, and it applied the last step's sum again. The other ranks were told false.

**Cause.** `counted` knew only the errors that the program had looked at, and was true if there were none.

**Fix.** `client/session/counting.py` lists all that such a program may mean: a call that it gave up waiting for, any call whose end it has not seen, and no call. "No call" is false after the
program's own exception or abort, and true only if no rank lost a call. If the readings differ, testing `counted` raises.

**Not taken.** Plain false whenever no call raised is simpler, but a loop with a planned reform would repeat its step for ever.

**What no client can tell.** An exception just before a call looks like one just after the call before. Both now give false, as on the other ranks, so the `try` must end with the call.

**`discard=True`.** A minority that passed it at its first try was told false of a step from which lost ranks had returned. It now raises there, unless a reform has already told the program of the doubt.
No answer can be right in both histories: the lost ranks may have returned from the step, or have seen it fail, and those left have heard the same in each.

**Cost.** A rank that met no error, while another lost a call, must not test `counted`.

**Tests.** `test_a_step_that_a_rank_gives_up_does_not_count` and the three after it, in `tests/client/simulation/test_counted.py`.
