# A file in a module's `threading.local` was refused

**Found by** a tester, which is a model, on real processes. With no fault, a hook that opened its log there raised `InputError`.

**Cause.** The local was [put back](weak-table-not-put-back.md) as strictly as a module's own attributes.

**Fix.** It is treated as a hook's variables are: what cannot be saved stays as each process has it.

**Test.** `test_a_modules_thread_local_keeps_a_file_that_the_loop_has_opened` in `tests/torch_backend/test_bystanders.py`.
