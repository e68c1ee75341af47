# A repeated step froze a hook's variable

A tester, which is a model, found it. A closure that the loop gave a module was put back as a copy, which no longer saw the program set its variable. The weights were wrong, with no error.

**Cause.** Numbers in a closure's cells were taken for constants.

**Fix.** The copy gets the loading process's own cell, from a running function or a closure made before the loop, and its value is put back. A variable that other code can set is refused. Refusing every variable that changes was considered, but would reject programs that were exact in 0.5.0. Finding a running function's cell costs a scan of the heap at each load.

**Test.** `SetsAHooksVariable`, `test_a_hook_goes_on_sharing_a_variable_of_the_running_loop` and `test_a_hook_whose_variable_a_spare_would_lack_is_refused`, in `tests/torch_backend/`.
