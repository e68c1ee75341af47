# Undoing one drain undid another

Found by a tester, a model that had written none of the code. A switch's undo opened a drained cable, and a drained switch's new links were used.

**Cause.** A drain was stored as its links of that moment.

**Fix.** It is stored by its target, and outlasts a topology that lacks it. In an earlier release's list of links, a switch with all of its links
listed counts as drained.

**Cost.** Undoing a cable no longer opens it under a drained switch. An old list cannot show a cable that was drained as well as its switch.

**Test.** `test_random_commands_leave_what_the_operator_said` in `tests/control/test_operator.py`.
