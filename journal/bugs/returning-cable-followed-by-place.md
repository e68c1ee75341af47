# A drained cable with no addresses comes back open, and its drain closes another

**Open.** Found by a tester, a model that had written none of the code. The second of two parallel cables was drained, left the topology,
and returned as the first. It then carried all 32 MiB.

**Cause.** In `model/recabling.py`, a cable with no addresses that was last in its bundle keeps its place and gets no tag, though its rates
tell it apart.

**To try.** No fix has been tried. Tag it by its rates whenever they differ from those of the cables that stay.

**Test.** `test_the_last_cable_with_no_addresses_is_known_when_it_returns_in_another_place` in `tests/control/test_operator.py`, which is
expected to fail.
