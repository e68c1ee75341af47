# Nobody took over from a leader that clients could not reach

Found by a tester, a model that had written none of the code. Only its API's port was cut.

**Cause.** A leader was judged by its peer ports alone.

**Fix.** Followers count the addresses that keep coming back although they were told who leads. If those are over twice the addresses that the leader
hears, it stands back for 30 s.

Rejected on paper: forwarding requests. The leader learns of an agent's death from the end of its connection, and the manual promises a 503. Moving
the lead on one client's word would let a single bad network end every solve. So a client that alone is cut off from the leader stays unserved.

**Test.** `tests/control/test_reach.py`.

**Cost.** The script is answered after 8 s.
