# A spare is refused over a trainer's attribute that the loop first set

**Found by** a model, when the case `in_the_trainer_of_a_later_hook` failed with only its own file collected.

**Cause.** A trainer's attributes are followed only if it has them when they are searched, and a spare's has not yet. The case had passed because other test files' hooks
name an attribute `factor` too. With a name of its own, it fails whatever is collected.

**Open.** [The try at following such attributes](class-default-not-put-back.md) gave wrong weights in ordinary loops, and was undone. Setting the attribute before the loop avoids the bug.

**Tests.** The old case now sets it before the loop. `test_a_spare_gets_a_trainers_attribute_that_the_loop_first_set` has the first form, and is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `trainers_method_as_a_hook` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
