# A `Job` did not put back what a hook kept in its closure or in a global

A tester, which is a model, found it. A hook counted its calls in a list, so a repeated step counted twice and a spare began at zero, with no error.

**Cause.** The search stopped at functions, and at any object that held both a module and an optimizer.

**Fix.** `client/torch/reach.py` follows the variables that such a function's code names, and goes into such objects. Of the object that runs the loop it takes only the attributes that this code names, since the rest may count failures.
What cannot be pickled there is left alone and not refused, because ordinary hooks name writers and progress bars. Large data is only digested, and a change to it is refused.

**Not built.** Telling a log from state by how the hook uses it. A list that a hook only appends to may be summed into the loss.

**Limits.** The globals of installed packages are not followed.

**Cost.** What a hook collects is copied in each step. A flag by which a hook injects one fault is put back too, so it must be kept in a file.

**Tests.** `test_survivors_and_spares_agree_with_the_plain_loop_on_what_is_kept` in `tests/torch_backend/test_unnamed.py`. `test_a_variable_that_is_not_named_is_put_back` and `test_a_helper_that_holds_the_model_and_its_optimizer_is_put_back` were expected to fail until this fix.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `flag_then_hook` in `tests/torch_backend/job/habits.py` gives the same bits.
