# A list that a loop made for a hook comes back as a copy

A model listed it as it worked on earlier fixes, and another showed it in one process. Its other name kept what the failed step had added.

**Cause.** A load gives the hook's variable a new list.

**Fix.** Open. None was tried.

**Test.** `test_a_list_that_the_loop_made_for_a_hook_keeps_its_other_name`, which is expected to fail.
