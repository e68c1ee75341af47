# A trainer with slots was not put back

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Its attributes were looked for in a `__dict__`.

**Fix.** It is saved whole again.

**Test.** `test_a_trainer_with_slots_is_put_back` in `tests/torch_backend/test_reached_edges.py`.
