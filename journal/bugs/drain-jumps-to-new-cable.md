# A drain moved to a spare cable with other addresses

Found by a tester, a model that had written none of the code. The drained cable left as the spare came, and carried 191 MB of 268 once it was back.

**Cause.** Cables that were left over were paired in order, whatever their addresses said.

**Fix.** As for [a cable with no addresses](returning-cable-followed-by-place.md). In the very place of the old one, the spare may be that cable with new addresses, so that is refused.

**Test.** `test_named_cables_are_followed_through_random_topologies` in `tests/control/test_recabling.py`.
