# A hook that was added under a flag ran twice on a spare, or was lost

The model that fixed [the case with a handle](hook-twice-on-spare.md) listed the first. The model that fixed it found the second: if the step that added the hook failed, or the job returned to a checkpoint, the hook was taken away and the flag stayed set.

**Cause.** The hook was in the state, and the flag was not.

**Fix.** Any hook that a load has brought gives way when the program adds its like, whether or not it has run. A load also clears the variables that the code tests before it adds a hook, if they were clear in that image.

**Not built.** Giving a spare the flag. The same block may set up other things, which the spare would then skip.

**Limits.** The flag is found in the function that adds the hook, or in one that calls that function by name. With any other, [the repeated step raises](entry-flags-not-cleared.md).

**Cost.** A spare cannot tell a flag from a program that means to add a second hook. Such a program is refused if a failure falls between its first and its second.

**Tests.** The case `in_a_flag_for_a_hook`, and `test_a_hooks_flag_is_cleared_when_the_hook_is_taken_away`, in `tests/torch_backend/test_unnamed.py`.
