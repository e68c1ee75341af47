# `plan --chunks 64 --epochs 200` took five times its limit

Found by a tester, a model that had written none of the code. An all-gather on 256 servers took 15 to 24 s with a limit of 3.

**Cause.** A flood could not be stopped, and nothing else gave a schedule on that grid sooner.

**Fix.** With a limit and a large fixed grid, 1,024 shallow trees are made first. Once there is any schedule, a timer stops the floods at the limit.

**Failed try.** A tree for each chunk, which took 8 s.

**Cost.** A plan that is cut short there is slower than the flood's.

**Test.** `tests/plan/test_time_limit.py`.
