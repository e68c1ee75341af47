# A light job was refused as too long

Found by a tester, a model that had written none of the code. With weights of 1000 and 0.001, it was planned for a millionth of each link.

**Cause.** Its times passed the planner's limit.

**Fix.** No share is planned for as less than 1/1,024, and a solve that fails on its shares is tried on wider ones.

**Test.** `test_the_lightest_job_is_planned_beside_the_heaviest` in `tests/control/test_fitting.py`.
