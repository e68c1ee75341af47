# `place` made a varying job worse, and printed its old bound

Found by a tester, a model that had written none of the code. The bound went from 4.03 to 16.1 ms.

**Cause.** It searches with an even matrix, kept that answer, and printed the least of three bounds.

**Fix.** Both bounds are those of the job's own matrix, and a worse answer is dropped.

**Test.** `test_a_varying_matrix_is_judged_by_its_own_bytes`.
