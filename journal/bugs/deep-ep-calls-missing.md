# Missing parts of DeepEP gave bare errors

Found by a tester, a model that had written none of the code. `use_fp32_output`, `resize` and others raised TypeError or AttributeError, and were not listed.

**Cause.** The list was made from one release of DeepEP.

**Fix.** The names of four commits from 1.2 to 2.6 are refused by name and listed. The error is an AttributeError too, so that `hasattr` is false.

**Test.** `test_an_argument_is_honoured_or_refused[what_is_missing_is_refused_by_name]` in `tests/torch_backend/test_deep_ep.py`.
