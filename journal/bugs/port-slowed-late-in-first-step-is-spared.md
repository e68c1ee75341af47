# A port that slows late in an all-reduce's first step is sometimes spared

Found by a tester, a model that had written none of the code.

**How it shows.** Each step is planned for 1.5 s, and one of four ports drops to 2.5% after about 1 s. In 3 of 15 runs on real processes the call did not fail, and ended rightly after 82 to 91 s.

**Open.** The cause was not traced, and no fix was tried.

**No test.** It shows only by chance, and takes over a minute. A simulated call of two such steps failed in time in all of 24 tries.
