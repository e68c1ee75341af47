# A failed call wrote NaN into a healthy call's input

Found by a tester, a model that had written none of the code. The healthy group returned the NaN as a success.

**Cause.** A call failed as soon as one predecessor had, and marked its outputs while another predecessor had yet to read them.

**Fix.** A failed call leaves unmarked any output that an earlier, unfinished call uses.

**Test.** `test_a_failed_call_spares_what_a_healthy_one_has_yet_to_read` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** Waiting for all predecessors first would have delayed the error past 30 s.
