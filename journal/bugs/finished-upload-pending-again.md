# A load made a finished upload pending again

A tester, which is a model, found it. A load set a trainer's `is_uploading` after the upload had ended, so its wait never did. It came with [the search through hooks' variables](hooks-variables-not-put-back.md).

**Cause.** A logging hook led to the whole trainer, and a `ThreadPoolExecutor` did not count as a thread.

**Fix.** Only the trainer's attributes that the hook names count. Any other reached object with an executor is left alone.

**Test.** `test_a_finished_upload_is_not_pending_again`, in `tests/torch_backend/test_reached.py`.
