# A list that a loop made for a hook comes back as a copy

A model listed it as it worked on earlier fixes, and another showed it in one process. Its other name kept what the failed step had added.

**Cause.** A load gives the hook's variable a new list.

**Fix.** `client/torch/identities.py` remembers the objects of a process's last three images, and a load unpickles into those. An object is filled only if all its members are too, which [an earlier try](load-fills-programs-object-with-copies.md) lacked. A spare finds objects from before the loop by their paths from the program's variables.

**A failed try.** Filling every object from before the loop undid a change that the loop makes under its own condition, as in `if epoch != ...: config["scale"] /= 2`. The repeat did not make it again. So such an object is used only if it is as it was, or if a hook holds it or [a module reads it](module-reads-copy-of-older-object.md).

**Limits.** Another older object that has changed still comes back as a copy. So does one that holds an iterator, an installed package's object or one with its own `__getstate__`. A spare has no other names for what the loop made.

**Cost.** Each step goes once more through the objects that the loop has given to the state. A load unpickles those in Python. Neither was timed.

**Tests.** `test_a_list_that_the_loop_made_for_a_hook_keeps_its_other_name`, and those in `tests/torch_backend/test_bystanders.py`. `test_an_older_list_that_the_loop_gives_to_a_module_and_changes_keeps_its_other_name` is expected to fail.
