# DeepEP's `combine` summed weights that had not arrived

Found by a tester, a model that had written none of the code. It was in no release.

**Cause.** A call did not wait for a `previous_event` of its own group, since a group's calls run in order. But `combine` reads the weights on the caller's thread, as
the counting of tokens reads their experts, and an earlier call may still have to write them.

**Fix.** Those calls wait for the event first.

**Test.** `check_that_a_combine_reads_weights_only_after_its_previous_event` in `tests/torch_backend/deep_ep_calls.py`.
