# Inductor fails on a dispatch whose tokens were padded

**Open.** Found by a tester, a model that had written none of the code. It raises a `TypeError` on symbolic booleans. 0.3.0 was right. No
fix has been tried.

**Cause.** Inferred: a pass reruns the dispatch's fake kernel under `with_effects`, which makes fresh unbacked sizes. Mending only this
would probably expose [the zero gradients](compiled-dispatch-zero-gradient.md) under Inductor.

**Test.** `test_the_default_compiler_takes_padded_tokens` in `tests/torch_backend/test_open_bugs.py`, which is expected to fail.
