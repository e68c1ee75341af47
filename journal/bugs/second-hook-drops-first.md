# A second hook of one function took the place of the first

A tester, which is a model, found it. The two had different arguments, and a host was lost in the step that added the second.

**Cause.** [An earlier fix](hook-twice-on-spare.md) compared only their code.

**Fix.** A function with other arguments is a second hook. If the program has instead removed the first by a handle that a spare would lack, it is refused.

**A failed try.** Refusing every such second hook after a failure ended this job, which can be exact.

**Test.** `in_hooks_with_other_arguments`, in `tests/torch_backend/`.
