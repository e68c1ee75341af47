# Compiled, tokens went through the wrong layer's experts

Found by a tester, a model that had written none of the code. Under default `torch.compile`, ranks with different token counts ran two layers' calls
in different orders. The calls matched, so nobody raised.

**Cause.** The operators were declared pure, and Inductor orders pure operators by each rank's own sizes.

**Fix.** Each call in a graph depends on the one before (`experts/ordering.py`). Backward calls also carry their purpose and their combine's step,
so crossed ones fail.

**Test.** `compiled_as_eager` in `tests/torch_backend/uneven_experts.py`, and `crossed_calls_never_pair` there.

**Costs and other tries.** The first fix was an ordered effect, which [broke much else](effects-break-compiled-experts.md). Inside a compiled
`checkpoint` the results are always saved. That costs the rows' memory, and saves the repeated calls. Importing the experts now loads Inductor. Two
dispatches of one shape that the program itself makes in different orders still pair, as any two equal collectives do.
