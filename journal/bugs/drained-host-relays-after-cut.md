# A drained host relays a job's data once a trunk is cut

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** With static routes, an idle drained host carried all of a job's data between two racks. A drained cable is used likewise. `no_relay` and `avoid_links` hold in the same case.

**Cause.** The sender gives drained links to the dealer as dead ones, which it still takes as a last resort, and not as forbidden ones.

**Fix.** None has been tried. Forbidding them would fail calls that now finish.

**Test.** `test_a_drained_host_relays_nothing_once_a_trunk_is_cut` in `tests/simulation/test_drained_relays.py`, which is expected to fail.
