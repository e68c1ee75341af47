# A list that a loop made for a hook comes back as a copy

A model listed it as it worked on earlier fixes, and another showed it in one process. Its other name kept what the failed step had added.

**Cause.** A load gives the hook's variable a new list.

**Open.** A load unpickled into the objects of its process's last images. That gave wrong weights in ordinary loops, and [was undone](filling-in-place-broke-ordinary-loops.md).

**Test.** `test_a_list_that_the_loop_made_for_a_hook_keeps_its_other_name`, which is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `list_made_for_a_hook` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
