# A lazily negated view lost its sign

Found by a tester, a model that had written none of the code. `z.conj().imag` arrived with the wrong sign in DeepEP's blocking calls, and as a bias.

**Cause.** Only calls in flight resolved such views.

**Fix.** `sending.plain` does so for all that is read outside them.

**Test.** `test_an_argument_is_honoured_or_refused[lazy_views_keep_their_signs]` in `tests/torch_backend/test_deep_ep.py`.
