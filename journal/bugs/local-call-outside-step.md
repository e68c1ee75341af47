# A `Job` took a call outside a step if its group was inside one host

A tester, which was a model that had written none of the code, found it. It then ended as soon as one rank was late for that call.

**Cause.** Only calls through the agent were checked.

**Fix.** Calls through shared memory are checked too.

**Test.** `test_a_call_outside_a_step_is_refused_inside_one_host_too` in `tests/torch_backend/test_outliving.py`.
