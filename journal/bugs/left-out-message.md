# A rank that was left out was told that a message did not count

Found by a tester, a model that had written none of the code. The other end had returned from it.

**Cause.** The record kept only what the latest members had reported, for one generation.

**Fix.** The first reform that admits either end settles the route. The verdict stays in the record until each end has entered a later
generation, so a late end is told the same, whatever it saw itself.

**Test.** `receivers_are_left_out_and_admitted` and `test_a_route_is_settled_once_for_ends_that_come_apart` in
`tests/client/simulation/test_messages.py`.

**Rejected.** Letting a late end go by what it saw: it may have seen a commit that the other end, already told no, had missed. Reporting
every route: that is 80 KB a request where all of 2,048 ranks talk to all. Only routes in doubt are reported, and those whose last message
returned on a resumption. **Limit.** A verdict is dropped once a replacement has taken the absent end's launch id.
