# A replaced process could not start again if it had changed its folder early

A tester, which was a model, suspected it, and the model that fixed it showed it in one process. Python did not find the script.

**Cause.** The folder was noted only when `Job` was imported.

**Fix.** It is read from the script's absolute path.

**Test.** `tests/torch_backend/test_restarting.py`.
