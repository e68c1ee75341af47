# Each restart began the arrival timeout again

Found by a tester, a model that had written none of the code. With three restarts, `late` came after 90 s.

**Cause.** Only the agents knew when the call was made.

**Fix.** The client tells the next agent how long it has waited. Ranks get 3 s after a resumption to call again.

**Test.** `test_restarts_do_not_start_the_arrival_timeout_again` in `tests/simulation/test_one_deadline.py`.
