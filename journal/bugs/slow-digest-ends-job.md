# A slow digest ended the job

Found by a tester, a model that had written none of the code.

**How it showed.** A newcomer called the holders of a large transposed state late, again and again.

**Cause.** The library's own hashing counted against the arrival timeout.

**Fix.** All ranks meet first, and the comparison that follows has no arrival timeout. Silence still ends it.

**Test.** `test_no_holder_is_late_for_hashing_its_state` in `tests/client/simulation/test_custody.py`.
