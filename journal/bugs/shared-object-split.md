# A `Job` split an object that the state held twice

A tester, which was a model that had written none of the code, found it. Two data stages each got a copy of their one generator, with no fault.

**Cause.** Images are pickled with no memo, so that equal replicas have equal bytes. A `Job` also loaded its own image before step 0.

**Fix.** An object that occurs twice is saved once. A generator or a model in a `state_dict` is put back in place. An undisturbed job no longer calls a wrapper's `load_state_dict`.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[SharesObjectsBetweenStages]` in `tests/torch_backend/test_saving.py`.
