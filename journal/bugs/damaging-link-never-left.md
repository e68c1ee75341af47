# Frames never left a link that damaged every large one

A lead from a tester, a model that had written none of the code. In the simulator, steps that need a fraction of a second took 3 to 20 s, though each host had a second port.

**Cause.** A damaged frame was taken for chance, and sent again on the same path at once, for ever. The link answered each one, so it never seemed silent. Only the copies that go to a
silent peer took another way.

**Fix.** A path that has damaged frames for 16 round trips, with none across in between, is left like one that has timed out. Those steps take 0.4 s at most.

**Limit.** The coordinator does not learn of it, so `why` does not name the link.

**Test.** `tests/simulation/test_damaging_link.py`.
