# A good checkpoint of the last run is refused

Found by a tester, a model that had written none of the code.

**How it showed.** A shard and its copy were lost before the second run had saved. The job ended with `StateError`, though its program had only cleared a list of losses. So did one that changed nothing, but whose `compute` reached 100,000 pairs.

**Cause.** [An earlier fix](checkpoint-skips-change-inside-object.md) counts any change inside an object that the functions reach, and whatever is too large to look at.

**Open.** That fix stays, since the bug before it gave a wrong answer. A look cannot tell a list that steps only add to from one that they read. Taking large objects for unchanged would bring the wrong answer back, and a look with no limit would hold up every run for as long as its data takes to walk. Neither was tried.

**Test.** `test_an_earlier_runs_checkpoint_counts_if_its_steps_would_be_the_same` in `tests/client/simulation/test_open_run_bugs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
