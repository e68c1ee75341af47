# A change to one shard between two runs was dropped

Found by a tester, a model that had written none of the code.

**How it showed.** Only one rank changed its shard, and its host died. The job went on from the old copy, with no error. If all ranks had made the change, it could go on from a checkpoint that lacked it.

**Cause.** A copy counted unless a survivor had changed the same section.

**Fix.** The spare makes the change again: its earlier `run` returns with the lost rank's state. The result [counts only on evidence](spare-redoes-change-with-other-value.md). Where that cannot be done, a copy counts only if no process has touched the state, and otherwise `run` raises.

Two other ways lost. Dropping all copies would end the job at every death between runs. Announcing each write first would miss a host that dies just before it writes.

The cost: such a recovery takes one more reform, and the program's own time between the runs. A job that reads its state after an exception, or beside a run of another state, and loses a host there, now fails even if it changed nothing.

**Test.** `tests/client/simulation/test_heirs.py`.
