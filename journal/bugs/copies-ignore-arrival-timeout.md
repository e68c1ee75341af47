# Shards' copies ignored a longer arrival timeout

Found by a tester, a model that had written none of the code.

**How it showed.** A step failed as late at 30 s, after the program had set 600 s.

**Cause.** Their subgroup kept the timeout with which it was made.

**Fix.** It takes the group's before and after each `compute`.

**Test.** `test_copies_wait_as_long_as_the_group_does` in `tests/client/simulation/test_custody.py`.
