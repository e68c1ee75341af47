# A submit was acknowledged with a version that no disk had

Found by a tester, a model that had written none of the code. A lone controller's file had rotted, and every submit of that workload got the same
version.

**Cause.** A stored plan was given without a look at its file.

**Fix.** A submit reads its answer's file first. A version that no working controller has is passed over, so its jobs are planned again. A lost
topology is written again from memory, or from `--topology`.

**Test.** `tests/control/test_restarts.py`.

**Cost.** One read and hash of the schedule for each submit.
