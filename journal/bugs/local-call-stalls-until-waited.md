# Inside one host, a call with `asyncOp = False` stalled until it was waited for

Found by a tester, a model that had written none of the code. A late rank that first waited for a message left its peers hanging.

**Cause.** The option was taken for a promise to wait at once, so no thread passed a closed meeting's call to the agent.

**Fix.** Every such call is watched.

**Test.** `a_call_that_says_it_is_awaited_goes_on_by_itself` in `tests/torch_backend/like_gloo.py`.

**Costs and other tries.** A thread wakes 50 times a second while a group inside one host is in use.
