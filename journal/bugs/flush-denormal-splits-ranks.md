# Ranks got different bits from one all-reduce

Found by a tester, a model that had written none of the code. After `torch.set_flush_denormal(True)`, some ranks held zero and others a subnormal sum.

**Cause.** Ranks sum small calls, and all inside one host, for themselves, in the mode of whichever thread gets there.

**Fix.** `StandardFloats` sets the default mode around every sum of a client's, and puts the thread's own back. That covers rounding modes, a
combine's terms, sparse sums and the references. The pump sets it when it is made.

**Test.** `tests/client/test_float_modes.py`, and `subnormal_sums` in `tests/torch_backend/like_gloo.py`.

**Costs and other tries.** Three short C calls for each sum in a client.
