# Receives on one buffer took memory by the square of their number

A tester, which was a model, found it before release. 0.5.0 was right. 2,000 receives on one word took 678 MB and about a minute.

**Cause.** Each receive waited for every earlier one, with a callback for each.

**Fix.** It skips those that it already waits for through another. Timeouts and the marking of outputs follow that chain.

**Cost.** Starting a receive still takes a short look at each open one on its buffer.

**Tests.** `test_each_of_many_receives_on_one_buffer_waits_only_for_the_one_before` and the next, in `tests/client/simulation/test_buffers.py`.
