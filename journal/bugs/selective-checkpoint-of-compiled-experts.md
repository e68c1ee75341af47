# A selective checkpoint around compiled experts raised

Found by a tester, a model that had written none of the code. It said that `with_effects` has no rule. 0.3.0 was right.

**Cause.** An effect leaves that operator in the graph that runs, and the selective modes do not know it.

**Fix.** The operators have [no effect now](effects-break-compiled-experts.md).

**Test.** `selective_checkpoint_outside` in `tests/torch_backend/compiled_experts.py`.
