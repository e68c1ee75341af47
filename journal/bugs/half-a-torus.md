# On a torus that has lost nearly half of its hosts, steps fail despite a way round (open)

First seen by a model in [a recorded run](../promises.md#after-the-rewrite), and since reproduced in the simulator only. Nineteen of 36 hosts are a job and stay joined, and
the other 17, which relay for it, freeze at once. About one random shape in twelve failed, and a winding one failed on four seeds of four. The error calls a live host silent or late.

**Cause,** by reading. Frames and the group's own messages find a dead relay only by trying it, one after another, and the way that is left can be 18 hops long.

**To try.** No fix has been tried. The controllers name silent hosts after 10 s, and frames then avoid them, but the ways to and from the root do not. The simulated controller names none.

**Test.** `tests/simulation/test_half_a_torus.py`, which is expected to fail.
