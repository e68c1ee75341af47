# A rank that awaits its first message is told only of a healthy sender's exit

Found by a tester, which is a model, under PyTorch on real processes. Another model showed it with Timeweave's own subgroups.

**How it shows.** A host is lost, and a rank exits because of that error. A rank that waits for its first message from that one in a subgroup gets `kind="left"` and only the healthy host. After one earlier message it gets the lost host.

**Cause.** An exiting rank leaves its last words in the groups that it has, and it has yet to make that route. `Node._why_unmade` answers for it, and knows only that the process has exited.

**Not fixed.** No fix has been tried.

**Test.** One case of `test_an_exit_passes_the_lost_host_on_to_a_rank_that_awaits_a_message` is expected to fail. It uses real agents, since the simulated ones do not note exits.
