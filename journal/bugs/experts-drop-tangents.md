# Forward-mode derivatives vanished in a dispatch

Found by the model that rewrote the operators. Under `forward_ad`, a layer whose inputs needed no gradient returned no tangent, and nothing
raised. 0.3.0 did the same.

**Cause.** A custom operator has no forward formula, and PyTorch notices only if it also records a backward step.

**Fix.** Both calls raise `NotImplementedError` when an argument has a tangent.

**Test.** `forward_mode_is_refused` in `tests/torch_backend/compiled_experts.py`.
