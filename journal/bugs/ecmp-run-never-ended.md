# A run on 256 hosts over ECMP had not ended after 340 s

**Not reproduced, and probably no hang.** It was in the project's own records: `benchmarks.real_bytes ecmp-degraded-256 --slowdown 2500
--warm-up-s 30` was stopped after 340 s, where two runs with `--steps 7` took 140 and 147.

**What was tried.** That command, unchanged, on 6e66a2e and 32 cores, with other work beside it. It ended by itself after 331 s, and every
step was exact. Its steps took 9.7 to 17.2 s each, with no gap between them.

**Likely cause.** Without `--steps` the case has 20 steps, and it prints nothing until they are over unless `-v` is given. Thirteen more
steps of about 13 s explain the difference. The first run left no log, so this cannot be proved of it.

**Test.** None, as nothing failed. The manual now gives the command with its `--steps`.
