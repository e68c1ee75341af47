# A send waited for ever on a stuck receiver

Found by a tester, a model that had written none of the code. Its header had crossed, and the receiver held Python's lock.

**Cause.** The client took a message for moving from its header on, and then set no limit.

**Fix.** The agent says when both ends have called a step that is taking a while (`AllCalled`). The arrival timeout runs whenever it has
not.

**Test.** `a_receiver_sticks_after_the_header` in `tests/client/simulation/test_messages.py`.

**Rejected.** Setting the route's own arrival timeout while a caller waits: the root takes the longest of both ends'. **Cost.** One more
local message for a step of over 0.125 s, and one byte in the root's orders. A message's timeout is at least 0.5 s.
