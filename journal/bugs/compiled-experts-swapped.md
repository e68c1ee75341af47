# Compiled, tokens went through the wrong layer's experts

Found by a tester, a model that had written none of the code. Under default `torch.compile`, ranks with different token counts ran two layers' calls
in different orders. The calls matched, so nobody raised.

**Cause.** The operators were declared pure, and Inductor orders pure operators by each rank's own sizes.

**Fix.** They have an ordered effect (`experts/ordering.py`). Backward calls also carry their purpose and their combine's step, so crossed ones fail.

**Test.** `compiled_as_eager` in `tests/torch_backend/uneven_experts.py`, and `crossed_calls_never_pair` there.

**Costs and other tries.** An effect alone broke two things. Inductor follows new sizes through an effectful operator only if it has one result, so
`dispatch` returns one list. Inside a compiled `checkpoint` the graph tried to repeat the call and save its token, so the results are now always saved
there. That costs the rows' memory, and saves the repeated calls. Importing the experts now loads Inductor. Two dispatches of one shape that the
program itself makes in different orders still pair, as any two equal collectives do.
