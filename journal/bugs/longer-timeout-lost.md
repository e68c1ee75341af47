# A longer timeout is lost if another call ends just then

Found by a model that read `client/torch/backend/timeouts.py`, and shown with a scripted agent. A call's own timeout, or a new one for the group, fell back
to the group's old one. So a late rank could fail a call early.

**Cause.** When a call with a long timeout ended, the group's thread worked out the longest that was left, and then wrote it, and the group's own too.
The program could set a longer one between the two.

**Fix.** Whoever writes the timeout works it out again afterwards, until it stands. A lock would deadlock with a signal's handler that sets it.

**Test.** `test_a_longer_timeout_survives_the_end_of_another` in `tests/torch_backend/test_queued.py`.
