# A checkpoint around a compiled layer of experts fails

**Open.** Found by a tester, a model that had written none of the code. The backward pass raises `CheckpointError`. 0.3.0 was right, and no fix
has been tried.

**Cause.** A compiled dispatch's key holds its pickled handle (`client/torch/experts/keys.py`), whose length differs between a call and its
recomputation.

**Test.** `test_a_checkpoint_takes_compiled_experts` in `tests/torch_backend/test_open_bugs.py`, which is expected to fail.
