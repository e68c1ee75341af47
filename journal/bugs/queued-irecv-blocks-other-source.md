# A queued `irecv` blocked receives from other ranks

Found by a tester, a model that had written none of the code. A program that Gloo runs at once waited until the timeout.

**Cause.** All receives with one tag shared a queue.

**Fix.** A receive whose tensor is in use is posted at once on spare memory, and copied when its turn comes.

**Test.** `a_queued_receive_holds_up_no_other` in `tests/torch_backend/like_gloo.py`.

**Costs and other tries.** One copy for such a receive. A queue for each source would still have blocked a receive from any rank.
