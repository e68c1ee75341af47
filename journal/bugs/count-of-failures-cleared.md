# A load cleared the loop's count of failures

A tester, which is a model, found it. The loop added a checking hook after its first failure, and its count went back to 0. It came with [the clearing of flags](hook-under-a-flag.md).

**Cause.** Every variable in the condition was taken for a flag.

**Fix.** One that must be true, or over a bound, for the hook to be added is no flag: clearing it could not bring the hook back.

**Limits.** What `on_failure` sets is no flag either (`test_a_count_of_failures_is_no_flag`). A count that the loop itself keeps, and compares by `==`, is still taken for one: it looks like a count of tries, which must be cleared.

**A failed try.** What the loop sets after a failed `with step:`, without adding a hook, was no flag. In one process, `test_a_count_of_failures_that_the_loop_keeps_is_no_flag` then passed. But a count that goes up after every try kept the failed first one, and its hook came a step early, with no error. Up to that load the two counts do just the same.

**Test.** `test_a_count_that_lets_a_hook_be_added_is_no_flag`, in `tests/torch_backend/test_reached.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `count_of_failures` in `tests/torch_backend/job/habits.py` gives the same bits.
