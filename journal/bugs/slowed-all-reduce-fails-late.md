# A call of two steps failed a minute after one slowing

Found by a tester, a model that had written none of the code. The first step was spared, and the second then got 24 s of its own.

**Cause.** Agents did not know that two steps were one call.

**Fix.** The first step says that it leads. If it was slow and the second trickles from its start, the trouble is dated from the first. Once those 30
s are over, the second is left to finish, within eight times its limit.

**Failed try.** One forecast for the whole call, with twice the limit, spared steps that then starved a connection: 3 of 12 cases failed late.

**Test.** `test_a_call_of_two_steps_finishes_or_fails_within_thirty_seconds_of_slowing` in `tests/simulation/test_one_deadline.py`.
