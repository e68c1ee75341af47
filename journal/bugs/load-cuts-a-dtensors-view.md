# A load cut a DTensor from the weight that it viewed

**Open. Grade 1, and in 0.5.0 too.** Found by a tester (a model). Under FSDP2, an average of the weights listed each `p.data` at its first use in the loop. After one kill it differed from the run with no fault, with no error.

**Cause.** Only a plain tensor was saved with its place in memory, so a DTensor came back as a copy.

**Tried and undone.** A DTensor that the loop had made kept its place too, if its shard lay in memory from before the loop. That mended the case. But a record's value can be the equal tensor from the state, and the load took its type from that.
A second tester (a model) showed that a kept `to_local()` then came back as a DTensor, and a `from_local` of a buffer as a plain tensor. Both programs had been right.

**Next.** Save the type and layout in the record itself. That tester's trial of such a patch passed six cases, but there was no time to have it checked.

**Tests.** `test_a_dtensor_that_the_loop_made_still_shares_its_weights_memory` and `test_two_dtensors_that_the_loop_made_still_share_their_memory` are expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `dtensors_that_share` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
