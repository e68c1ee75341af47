# A dispatch with a handle ignored `do_expand`

Found by a tester, a model that had written none of the code. It gave expanded rows for `do_expand=False`, and ignored `num_experts` and `expert_alignment`.

**Cause.** The handle's layout was used, and the keywords not read.

**Fix.** A keyword that differs from the handle's is refused by name. That includes `do_expand` left out beside an expanded handle: DeepEP and release 0.5.0 give different rows for it, so either guess is silently wrong for someone.

**Test.** `test_an_argument_is_honoured_or_refused[a_layout_that_is_not_the_handles_is_refused]` in `tests/torch_backend/test_deep_ep.py`.
