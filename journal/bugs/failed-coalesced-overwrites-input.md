# A failed coalesced all-reduce had overwritten an input

Found by a tester, a model that had written none of the code. Of two dtypes, the first held the sum and the second its input.

**Cause.** A dtype's lone tensor was reduced in place, as soon as its own part committed.

**Fix.** Coalesced reductions of several tensors run on copies, which are written once all parts have succeeded.

**Test.** `test_a_call_whose_second_part_fails_keeps_its_inputs` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** One more copy of such a tensor.
