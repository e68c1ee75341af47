# A spare lacked a module that a step gave a hook's variable

A tester, which is a model, found it. A step swapped an activation in a global, or appended one to an unnamed `Sequential`. The spare kept the first, with no error.

**Cause.** Modules counted as the process's own, and nothing watched an unnamed module's layers.

**Fix.** A module that the loop has made is saved, and so is an unnamed module's table of layers.

**Cost.** Such a module is copied in each step. `test_what_belongs_to_the_process_is_left_alone` demanded the bug, and now has a data set in that module's place.

**Test.** The case `SwapsAModule` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.
