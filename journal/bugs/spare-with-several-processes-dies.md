# The processes of a spare raised as a second run began

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** They got "requests that come together must be of one kind".

**Cause.** The agent sent questions about the run in one batch with requests to join.

**Fix.** It sorts them apart.

**Test.** `test_a_host_does_not_send_a_question_about_the_run_together_with_requests_to_join` in `tests/client/simulation/test_runs.py`.
