# A call behind another group's heard late of a death

Found by a tester, a model that had written none of the code. It raised after 48 s, when the other group's late rank came.

**Cause.** The queue's thread waited only for the earlier call.

**Fix.** It also watches its own group, and keeps that group's timeout. A queued send probes its own peer once any rank has left.

**A failed try.** Watching the group was not enough: an idle group hears of an exit, but not of a frozen rank. After two seconds in line, a call now
waits for its ranks in a barrier of a private subgroup (`probes.py`), which costs a connection to the agent while it lasts.
`tests/torch_backend/frozen_behind.py` shows that case.

**Test.** `test_a_call_behind_another_groups_hears` in `tests/torch_backend/test_queued.py`, and `a_queued_send_hears_of_its_own_peers_exit` in
`tests/torch_backend/like_gloo.py`.
