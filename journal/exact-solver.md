# The exact solver

## The problem

The lower bound is loose for small messages and whole chunks, so a ratio of 1.5 may be optimal or
poor. Only a true optimum can tell. The design also expected the whole time-expanded integer program
to be the best planner for a few hosts, where latency rules.

## The model

One binary variable for each chunk, offered route and starting epoch, on HiGHS (`plan/exact.py`).
A send lasts whole epochs, so the optimum is that of the grid. Where every time is a whole number of
epochs nothing is lost by rounding, and the tests use such graphs to check known optima by hand.

## Should it run by default?

200 seeds of `tests/graphs.py` with 2-4 hosts, one chunk a stream, 24 epochs and a 2 s limit. 183
gave a solution, 178 of them proved optimal, in 0.18 s on average. Each was then re-timed in
continuous time, since rounding to the grid alone usually cost 2-15%.

| compared with | the solver was over 1% faster in |
|---|---|
| list scheduling of the same whole chunks | 19 of 183 |
| list scheduling that picks its own chunks | 2 of 183, by 2.1% and 2.5% |

The guess was wrong: at this size, cutting chunks finer gains more (up to a factor of two) than
ordering them perfectly. The solver's time also has a long tail. Some inputs of four hosts had no
solution after 2 s, and a limit in seconds would make the plan depend on the machine.

So it runs only on request (`--exact`), where it pays most with `--chunks` fixed, and in the tests.
Those hold the other planners to within one chunk's time of the optimum on random meshes, and to
within 10-15% of the solver on random graphs.
