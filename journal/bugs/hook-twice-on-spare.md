# A hook ran twice on a spare

A tester, which is a model, found it. The loop removed its hook and added it again whenever the state was restored.

**Cause.** The spare was given the hook, but not the handle, which the program kept outside the state.

**Fix.** Such a loaded hook gives way if the same function is added before it has run. Dropping the hook would lose one that is added only once. [A later fix](hook-under-a-flag.md) widened that rule.

**Test.** `AddsItsHookAgain`, in `tests/torch_backend/`.
