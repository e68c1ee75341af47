# A drained spine carries data if the spine beside it has a ceiling

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, it still carried half of the data 25 s after the drain.

**Cause.** `needs_routes` takes drained and capped links as one set, and spares none of a bundle that the set covers.

**Fix.** None has been tried. A drain should outrank a ceiling there, but the ceiling must then hold with all of the bundle's traffic on the capped links.

**Test.** `test_a_drained_spine_is_spared_though_the_other_has_a_ceiling` in `tests/simulated/test_forbidden_links.py`, which is expected to fail.
