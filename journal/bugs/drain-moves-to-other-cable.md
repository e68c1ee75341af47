# A drain moved to another of several parallel cables

Found by a tester, a model that had written none of the code. When an earlier cable was removed, schedules used the drained one. `avoid_links` moved
likewise.

**Cause.** A cable's name is its place among those between its ends.

**Fix.** `topology apply` follows cables by their addresses, and then their rates, and renames drains and demands. Where nothing shows which was
removed, it is refused.

**Wrong guess.** I first refused every topology that moved an avoided cable, which would have blocked plain recabling.

**Test.** `test_a_parallel_cable_stays_closed_when_its_place_changes` in `tests/control/test_operator.py`.
