# A message was said to count, and never arrived

Found by a tester, a model that had written none of the code. 11 of 12 kills of an agent lost one in the manual's retry loop.

**Cause.** A message in doubt had no number, so an end that had seen message N commit settled N + 1.

**Fix.** A message's number is its last step on its route. Each end brings its doubts and the last step that it saw commit, and
`control/groups/membership/verdicts.py` compares them.

**Test.** `agents_crash_under_streams` in `tests/client/simulation/test_messages.py`, with the old rule planted.

**Wrong guess.** The case `cut` then stopped setting up: once messages passed on their blame, the reform left out half of a group whose
split had healed. That led to the [test of who is reachable](cut-off-host-admitted.md). **Cost.** The request to reform is new, so this is
part of protocol 4.
