# Ranks that exit because a call failed are lost

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With `except Exception: sys.exit(1)` around the training, one dead host made the healthy ranks exit, with spares waiting.

**Cause.** The `Job` looked for a failed call only behind an `Exception`, and only in groups that had not been destroyed.

**Fix.** It also looks behind an exit, in destroyed groups, and along the error's context. An exit that a signal's handler has raised is still an exit.

**Cost.** None.

**Test.** `test_a_rank_that_ends_because_a_call_failed_is_not_lost` in `tests/torch_backend/job/test_effects.py`.
