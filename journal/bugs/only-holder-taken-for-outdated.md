# The only holder of a sharded state was taken for outdated

Found by a tester, a model that had written none of the code.

**How it showed.** One host of two froze and was left out. The other waited for it, crashed and was started again. Both then raised `StateError`.

**Cause.** With no member left, the controllers assumed that the members had made steps.

**Fix.** The record says whether its generation could make steps. If it could not, and the record is current, what the others hold still counts.

**Cost.** None.

**Test.** `test_a_holder_is_not_outdated_by_members_that_only_waited_for_it` in `tests/client/simulation/test_who_goes_on.py`.
