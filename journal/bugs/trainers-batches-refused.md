# A trainer's generator was refused for its name

A tester, which is a model, found it. A hook read `out.data`, so the trainer's generator `self.data` was refused, though it was made anew when restored. It came with [the search through hooks' variables](hooks-variables-not-put-back.md).

**Cause.** Names match the attributes of any object, and a generator was refused at once.

**Fix.** A generator that has not started is refused only once it starts. One that the first step replaces never does.

**Not built.** Working out whose attribute a name is, which would miss a trainer that is passed as an argument.

**Test.** `test_a_generator_that_the_first_step_replaces_is_not_refused`, in `tests/torch_backend/test_reached.py`.
