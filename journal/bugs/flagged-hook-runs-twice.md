# A spare ran a hook with a changing tensor twice

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Digests were compared though the spare lacked a flag that began on the class.

**Fix.** They are not compared then.

**Test.** `test_survivors_and_spares_agree` in `tests/torch_backend/test_reached_edges.py`.
