# Putting objects back in place broke ordinary loops

**Found by** a tester, which is a model, on real processes.

**What had been tried.** A load filled the objects that the loop had given to the state, in place of copies. A class's defaults counted as a trainer's attributes. A spare that lacked a global hook was refused, and data sets were searched deeply.

**How it showed.** A load undid what the loop does under `if epoch != ...`, a spare did it twice or lacked the epoch's data, and an old batch went into a numpy buffer: wrong weights, with no error. `ndarray.resize` and `swap_tensors` raised. Harmless global hooks, and a data set that counts its reads, were refused.

**Fix.** All of it was undone, so those bugs are open again. The fixes for [arrays and context variables](array-and-context-variable-not-put-back.md) and for [a hook with a changing tensor](hook-under-unknown-flag-runs-twice.md) went with it. Each was tried again alone, and undone again.

**Another try.** Redoing a failed try's changes as its repeat enters `with step:` mended the tester's wrong weights but one. It missed changes inside that block, and a spare that catches up with a hook's object. It was not kept.

**Tests.** The last two in `tests/torch_backend/test_ordinary_loops.py`.
