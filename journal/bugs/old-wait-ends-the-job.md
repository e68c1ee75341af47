# A rank that came back brought its old wait along, and ended the job

A fix caused it, and no release had it. A tester, a model, suspected it from reading the code.

**How it showed.** In a simulation, a rank was left out while the job waited for another. That one came back and was lost again. When the first returned, the job raised at once.

**Cause.** It still counted the other rank as missing since the first loss.

**Fix.** A process that has missed a generation forgets since when it has waited.

**Test.** `test_a_rank_that_comes_back_does_not_bring_its_old_wait_along` in `tests/client/simulation/test_rank_and_state.py`.
