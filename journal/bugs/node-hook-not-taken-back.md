# A hook that a loop adds to a graph's node outlasts a return to an earlier step

A model listed it as it worked on earlier fixes, and another showed it in one process. The repeated step ran it twice, and its gradient was doubled again.

**Cause.** Such a hook is neither saved nor refused.

**Open.** It was treated as [a global hook](global-hook-not-taken-back.md) was. That refused harmless global hooks, and [was undone](filling-in-place-broke-ordinary-loops.md) for both.

**Test.** `test_a_hook_that_the_loop_adds_to_a_graphs_node_is_taken_back`, which is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `node_hook` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
