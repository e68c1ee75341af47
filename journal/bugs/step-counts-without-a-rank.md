# A step counted with 15 of 16 ranks while spares waited

Found by a tester, a model that had written none of the code.

**How it showed.** A host died while the controllers had no majority. The next steps' sums lacked a term.

**Cause.** The new leader heard the members before the spares, and a replicated job went on with whoever had come.

**Fix.** [A launch with spares makes no step without all of its ranks](../one-run.md#no-step-lacks-a-rank-while-the-launch-has-spares), unless it has a `min_size`.

**Test.** `test_no_step_lacks_a_rank_though_the_spare_is_heard_late` in `tests/client/simulation/test_all_ranks.py`.
