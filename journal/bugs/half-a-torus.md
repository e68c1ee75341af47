# On a torus that had lost nearly half of its hosts, steps failed despite a way round

First seen by a model in [a recorded run](../promises.md#after-the-rewrite), and since reproduced in the simulator only. Nineteen of 36 hosts are a job and stay joined, and
the other 17, which relay for it, freeze at once. The error called a live host silent or late.

**Cause.** Frames and the group's own messages found a dead relay only by trying it, one after another, and the way that is left can be 18 hops long.

**Fix.** A group's own hosts live, or its step fails anyway. Ways to the root preferred them only after a reform, and now always do once a way through others has failed.
Frames take a path by those hosts alone, if there is one, once three others are struck. Of 18 shapes and seeds, 12 had failed. None of 30 does now, and no step takes over 3 s.

| Tried for frames | Result |
|---|---|
| Nothing, but the controllers name the silent hosts | No failure, with steps of up to 18 s. It needs a controller, and hosts that are silent there too |
| A fixed price on every other host | No failure, but it could outweigh a dead link for good where such hosts are the only way |
| That price on every other try; or one that fades as strikes grow | 11 and 7 of 30 failed |

**Left by that fix.** Where the only way left wound through other hosts, it was found by trial. Of 600 small groups on that torus, about 50 failed, and 63 did before. Each had lost at least ten hosts or cables at once.
[Scouts](../suspects.md#scouts) now search for such a way.

**Tests.** `tests/simulation/test_half_a_torus.py`. The second was expected to fail until the scouts came.
