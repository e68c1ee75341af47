# A checkpoint skipped a change inside an object

Found by a model, by reading the fix of [an earlier bug](runs-compare-function-objects.md).

**How it showed.** A program set `settings["amount"]` between two runs, and then lost its state. The first run's steps were made again with the new amount, and the job ended with 237 for 230.

**Cause.** Objects that the functions name were compared by identity.

**Fix.** `client/contents.py` looks inside them as a run with `restore` ends, and again as the next begins. What is too large to look at counts as changed.

Refusing every checkpoint of an earlier run would need no look. It would also end a plain loop of epochs that loses a shard before its epoch's first checkpoint, such as the job of `tests/promises/paired.py`.

**Cost.** Two looks for each such run, of up to 262,144 values and 1 GiB. A harmless change, such as clearing a list of losses, also outdates earlier checkpoints.

**Open.** Files, and the private fields of an installed package's objects, are not seen. No look can see all that a step reads, such as a database. Comparing the state's digest once the steps have been made again would show any change, but would also refuse every program whose steps draw random numbers or sum floats in any order.

**Test.** `test_a_change_inside_an_object_is_not_skipped_by_an_earlier_runs_checkpoint` in `tests/client/simulation/test_between_runs.py`, and `tests/client/test_likeness.py`.

`test_a_hidden_change_is_not_skipped_by_an_earlier_runs_checkpoint` shows both open cases, with 237 for 230, and is expected to fail.

Refusing every checkpoint of an earlier run was then tried. Both cases passed. But plain loops of epochs that change nothing lost their checkpoint, in `test_functions_are_judged_by_their_source_and_variables` and `test_an_earlier_runs_checkpoint_counts_if_its_steps_would_be_the_same`, so it was undone.
No look at the process can pass both kinds: a program whose file was changed from outside has the same memory as one whose file was not. That does not hold for a library's private fields. Reading those was not tried, since any cache there would outdate a checkpoint.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
