# A State that might be half written was refused for the wrong reason

A tester, which is a model, found it on real processes, also in 0.5.0.

**How it showed.** A program ran a `State` that it had copied or pickled in `apply`, or one whose `restore` had raised. The error asked for a `restore` function, or blamed ranks that had moved.

**Cause.** The refusal is right. A copy from `apply` has the step's old number and any part of its update, so running it could apply that step twice. A `restore` that raised may have filled only some arrays. But the error had no words for either.

**Fix.** With no `restore`, the error names this cause. The manual now says when a `State` may be copied. Nothing that was refused is accepted.

**Test.** `test_a_state_that_may_be_half_written_is_refused_as_such`.
