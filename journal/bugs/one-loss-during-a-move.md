# One host that was lost as a move began stopped a small job

Found by a tester, a model that had written none of the code.

**How it showed.** Every reform was refused, though the host that had moved out was alive, asked for a place and held the state.

**Cause.** A process that had left a generation counted as lost there for good.

**Fix.** It counts again once it has a seat, if the record is current. It gets the seat before a better spare if only that lets the job go on. See [the design](../who-goes-on.md).

**Cost.** Two more fields in each stored quorum.

**Test.** `test_a_host_may_be_lost_as_a_move_begins` in `tests/client/simulation/test_who_goes_on.py`. `tests/control/test_one_history.py` tries the rule in every order.
