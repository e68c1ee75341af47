# A spare gets a hook's count without the file that the count opens

A model listed it as it worked on earlier fixes, and another showed it in one process. The spare's hook never opens its file.

**Cause.** The count is copied, and the file cannot be.

**Open.** Two tries, in one process, tied a number to each value that cannot be saved and is assigned under a condition on that number. Both passed the bug's test, and both broke a hook that is right today: it counts its calls, returns a result that depends on the count, and opens its log anew in every second call.

- Refusing a spare that lacks the value ended that job.
- Withholding the count from the spare gave a wrong result, with no error.

**Test.** `test_a_spare_gets_no_hooks_count_without_the_file_that_it_opens`, which is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `count_that_opens_a_file` in `tests/torch_backend/job/habits.py` gives the same bits.
