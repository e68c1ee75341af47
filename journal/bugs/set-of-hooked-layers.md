# A hook was lost if its flag was an entry of a set or a dict

A tester, which is a model, found it. The step that added the hook failed. The hook was taken away, and its entry stayed.

**Cause.** A flag was a whole variable, which was clear or set.

**Fix.** Each new entry of a tested collection is a flag, and so is a dict's entry that began as a bool or `None`.

**Test.** The case `NotesItsHooks` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.
