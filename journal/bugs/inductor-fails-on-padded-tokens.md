# Inductor failed on a dispatch whose tokens were padded

Found by a tester, a model that had written none of the code. It raised a `TypeError` on symbolic booleans. 0.3.0 was right.

**Cause.** Inferred: a pass reran the dispatch's fake kernel under `with_effects`, and could not match the new sizes with the old.

**Fix.** The operators have [no effect now](effects-break-compiled-experts.md). The [zero gradients](compiled-dispatch-zero-gradient.md) that the
crash was hiding went in the same change.

**Test.** `test_the_default_compiler_takes_padded_tokens_and_branches` in `tests/torch_backend/test_compiled_experts.py`.
