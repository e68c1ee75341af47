# A best score in a callback or a named wrapper is lost

Found by a tester, a model that had written none of the code. Release 0.7.0 has it too.

**How it showed.** After one killed worker, a worse model overwrote the best checkpoint. The score was in an object in a list, or in a named object whose `state_dict` left it out.

**Cause.** The search looked neither into a container's objects nor into named ones.

**Fix.** It looks into both, and leaves out the attributes that a named object's `state_dict` mentions.

**Cost.** None in a step.

**Test.** `callbacks_in_a_list` and `named_object_that_saves_only_a_part` in `tests/torch_backend/job/test_variables.py`.
