# Three guesses between runs gave wrong states

Found by a tester, a model that had written none of the code. All three came from the fixes just before. (1) A host that was left out took a new epoch for a retry, since its exception's class was not the others'. (2) A spare whose replicated change was wrong kept its shard. (3) A default value of an exception reached a shard.

**Cause.** Each chose the likelier of two histories that look the same.

**Fix.** The first two raise `StateError`, the first only on that process. A spare that has taken a rank gets an exception with no attributes.

**Test.** `test_an_exception_of_another_class_at_the_same_step_is_taken_for_neither` checks only the rule. The others are the case `rate` of `test_a_spare_does_not_make_a_change_again_with_another_value`, and `test_but_not_if_it_has_taken_a_rank_whose_shard_they_could_reach`.

**Cost.** A sharded job ends if its spare makes a replicated change with another value. The case `rate` had demanded that it go on, and now demands the error. A model that checked this found it less strict, so `test_a_spare_whose_rate_alone_is_wrong_takes_that_of_the_rest` keeps the old demand, and is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
