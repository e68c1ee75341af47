# A spare got a hook's flag without its file

A tester, which is a model, found it. A hook opened its log at its first call. The spare got `is_open` alone, and raised `AttributeError`. It came with [the search through hooks' variables](hooks-variables-not-put-back.md).

**Cause.** The file cannot be saved, and was left alone while the flag was loaded.

**Fix.** `client/torch/companions.py` finds the flags and numbers that are assigned only together with such a value. They are left alone too.

**Not built.** Leaving all of that hook's variables alone, which would lose its counts with no error. Refusing it, since the program is ordinary.

**Limits.** A count that also decides when the file is opened is still loaded without the file.

**Test.** The case `OpensLate` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.
