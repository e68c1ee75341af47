# A job's line counted the direct schedule as a further call

**Found by.** A model tester.

**How it showed.** A group's only call was planned for 31.5 ms, and the line gave a bound of 47.2 ms.

**Cause.** It added up every schedule that the job holds. Each group holds a direct one, in case it makes a short call.

**Fix.** The direct schedule counts only for a group that has no other.

**Test.** `test_the_direct_schedule_is_no_further_call_of_its_group`.
