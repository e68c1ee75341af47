# A call on an empty functional result breaks the group

**Open.** Found by a tester, a model that had written none of the code. The error blames a signal's handler, though there is none. 0.3.0 was
right, and no fix has been tried.

**Cause.** `admit` in `client/torch/order.py` finds a result's maker by shared bytes, and an empty tensor has none. So it waits inside the
runner that it has entered.

**Test.** `test_an_eager_call_takes_an_empty_functional_result` in `tests/torch_backend/test_open_bugs.py`, which is expected to fail.
