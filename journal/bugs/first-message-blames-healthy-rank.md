# A rank that awaits its first message is told only of a healthy sender's exit

Found by a tester, which is a model, under PyTorch on real processes. Another model showed it with Timeweave's own subgroups.

**How it shows.** A host is lost, and a rank exits because of that error. A rank that waits for its first message from that one in a subgroup gets `kind="left"` and only the healthy host. After one earlier message it gets the lost host.

**Cause.** An exiting rank leaves its last words in the groups that it has, and it has yet to make that route. `Node._why_unmade` answers for it, and knows only that the process has exited.

**Fix.** The agent keeps a process's last words beside the note of its exit, and answers with them for every route or subgroup that the process has not made.

**Tests.** `test_an_exit_passes_the_lost_host_on_to_a_rank_that_awaits_a_message` and `test_and_to_one_that_waits_in_a_subgroup_that_it_has_not_made`. They use real agents, since the simulated ones do not note exits.

**Left.** A rank that closes its launch's group, as a `with` block does, passes its error to its routes but not to a subgroup that it has yet to make. If its process lasts 0.25 s longer, the agent misses the exit too,
and the rank is called silent after 20 s. One case of the second test is expected to fail. To count the close as an exit was not tried: PyTorch's groups outlive their parent, and a later `connect()` can have the same name.
