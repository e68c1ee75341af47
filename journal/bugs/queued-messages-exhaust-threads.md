# Each queued message takes threads of its own

Found by a tester, a model: 1,200 queued `isend`s made 876 threads. In the test, 600 messages behind one all-reduce made 1,602. At the
system's limit on threads or descriptors, a healthy group breaks.

**Cause.** Each tag's sends, each queued receive and each message's future had a thread that blocked. After 2 s, each queued send
also made a subgroup of its own, with two threads and a connection to the agent, to look out for its peer's death.

**Fix.** A wait for earlier calls is now a generator, and one thread runs all of a group's queued messages and their futures' timeouts
(`client/torch/ordering/waiting_thread.py`). Calls that are queued for the same ranks share one lookout. So threads grow with peers, and not with messages.

**Test.** `test_queued_messages_share_a_few_threads` in `tests/torch_backend/test_like_gloo.py`.
