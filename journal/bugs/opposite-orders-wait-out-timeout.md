# Blocking calls on two groups in opposite orders fail only at the timeout

Found by a developer, a model, by running the users' cases under PyTorch. Each rank waited for the other in another group. The error says so, but comes only at
the arrival timeout, which under PyTorch is 30 minutes by default. 0.3.0 does the same. Asynchronous calls in opposite orders finish.

**Cause.** A rank that is alive is only ever late, and nothing looks for a cycle.

**Fix, under PyTorch.** A process knows whether its only thread is blocked. After 10 s it writes its groups' counts of calls to PyTorch's store, and looks for a ring there
(`client/torch/deadlock.py`). `tests/torch_backend/test_losing.py` has a ring of four.

**Open** in the plain client and under a `Job`, which have no shared store, for messages, and in a process with other threads. An agent knows that a process waits in another group, but not that it cannot make the call. Another of its threads may, as with an asynchronous
checkpoint, and the call that it waits in may be asynchronous. Failing such a cycle after 30 s would fail those programs whenever a rank is that late.

**Test.** `test_calls_in_opposite_orders_fail_in_30_s_whatever_the_timeout[60]` in `tests/client/simulation/test_opposite_orders.py` is expected to fail.
