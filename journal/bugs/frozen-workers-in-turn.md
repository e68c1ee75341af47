# Frozen idle workers were waited for in turn

Found by a tester, a model that had written none of the code. A small submit took 50 s, and a launch's first call 21 s.

**Cause.** Each idle worker got the task, and 10 s in which to wake. The fallback drew on the same ones.

**Fix.** An idle worker that is stopped is ended when its turn comes, as a fork takes milliseconds.

**A changed test.** The test of a throttled worker now has it awake at the instant that it is chosen. It is then stopped for as long as before.

**Test.** `test_nor_is_any_of_them_waited_for` in `tests/control/test_pool.py`.
