# `counted` answered for a background call

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A started all-gather counted, and the all-reduce behind it raised. `counted` was true, so one rank applied NaN.

**Cause.** A failure noted every open call as having raised, and the lowest step won.

**Fix.** `client/session/errors_met.py` notes an error when it reaches the program, with the way in which it did. A call that raised comes
before one that was polled, and that before one seen in a callback. An error from a subgroup, or from before the last reform, is
the answer until another call starts in the group that raised it.

**Test.** `a_background_call_counts_and_the_next_does_not` in `tests/client/simulation/test_elastic.py`, which also catches the
bug when it is planted again.

**Related.** A loop that called in a subgroup and reformed its parent was always told true. It is now told the subgroup's verdict,
or that it is unknown. At first a subgroup's step in doubt was always unknown, which a closed subgroup could never mend. Now every
rank reports its latest subgroups (`client/subgroups/descendants.py`), and the parent's reform settles that step by the subgroup's own rule.
A blocking receive that raised `OutcomeUnknown` before a collective did had no verdict at all, so that error now has a `counted`
of its own.
