# An error named at most 256 late or frozen ranks

Found by a model, by reading.

**Cause.** The root cut the list short, to keep its verdict small.

**Fix.** The rest travel as compressed differences, and each agent spells them out for its ranks.

**Test.** `test_an_error_names_every_late_rank_of_a_large_job_and_one_datagram_carries_them`.

**Cost.** A cause has two more fields. Thousands of ranks with no pattern make a verdict of several KB, and each request to reform repeats the list.

**Left.** A rank that passes its error to another group still names 256. `test_an_error_that_is_passed_to_another_group_names_every_late_rank` is expected to fail.
Packing those too was not tried: agents would have to unpack bytes that a program made, and not all who hear them spell them out.

The fix was once undone, since its three bytes steered a simulation into [another bug](second-step-fails-late.md).
