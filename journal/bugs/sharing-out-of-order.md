# Two ways of sharing the state end with ranks that differ, and no error

**Open.** Testers, which were models, found both. The manual forbids both. A model looked for a way to give such programs an error, and built none.

**[Sharing before applying](left-out-rank-applies-stale-sum.md).** The client cannot see what a program applies. It could raise when `counted` is
first read after a broadcast. But a program that overwrites every rank's state and applies nothing is right, and may read it then, for a log or
to choose its next batch. And one that reads it early and applies late would not be caught.

**Other collectives between two parts of the state.** A broadcast, an all-reduce that returns and one that raises are also what a newcomer
makes that has the whole state and has begun to train. Only `has_state` tells them apart. Keeping it a newcomer in both would send it a state
again, but would also load the checkpoint whenever the last keeper is lost.

**Test.** The first two in `tests/client/simulation/test_open_bugs.py`, which are expected to fail.
