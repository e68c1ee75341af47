# A selective checkpoint around compiled experts raises

**Open.** Found by a tester, a model that had written none of the code. It says that `with_effects` has no rule. Only `aot_eager` was tried.
0.3.0 was right, and no fix has been tried.

**Cause.** `register_effect` leaves that operator in the graph that runs, and the selective modes have no rule for it.

**Test.** `test_a_selective_checkpoint_takes_compiled_experts` in `tests/torch_backend/test_open_bugs.py`, which is expected to fail.
