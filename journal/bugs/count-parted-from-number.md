# A trainer's count was not put back with the number derived from it

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Counts were never companions.

**Fix.** A count may be a named number's companion.

**Test.** `test_survivors_and_spares_agree` in `tests/torch_backend/test_reached_edges.py`.
