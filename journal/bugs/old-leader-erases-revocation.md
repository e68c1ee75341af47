# An old leader in a rolling upgrade erased new fields

Found by a tester, a model that had written none of the code. A controller of 0.2.0 took the lead back, and wrote the settings without their
revocations. One of 0.3.0 would do the same to drains and pins.

**Cause.** A running controller never looked at the store's format again, and the format had not been raised.

**Fix.** New controllers leave the lead to old ones while any is ready, and until a majority is new. The first new leader stamps format 2, and writes
a key under `settings/` that no earlier release can decode. Such a release can then begin no term, and is passed over.

**Test.** `tests/storage/test_upgrade.py`.

**Cost.** An old controller that restarts after that is not ready until it is upgraded, though it votes.
