# Three errors named no rank, so the survivors could not shrink

**Found by** a tester, which is a model, on real processes. `shrink_group(list(error.ranks))` raised `ValueError`, and the job stopped.

| The error of | Cause | Fix |
|---|---|---|
| A pipeline's neighbour of a killed stage. In a mesh, the loss was not passed on either, and a rank hung | The backend took the fields from the group, but after an exit a message can fail before its group has | An error that tells of a loss keeps its own fields |
| `monitored_barrier`, on every rank but 0 | It wrapped the error in PyTorch's words, and dropped the fields | They are kept. Rank 0's timeout names the late ranks too |
| `shrink_group`, if a rank was lost after the survivors had met | The new launch knows only that a rank did not come | The survivors keep a barrier open in the old launch meanwhile, whose failure says who was lost. The ranks that were left out are always named |

**Cost.** A shrink ends with an abort of that barrier, which takes a round trip to the agent.

**Tests.** Three cases of `test_after_a_loss` in `tests/torch_backend/test_losing.py`: `a_message_that_fails_alone_names_the_rank`, `a_monitored_barrier_names_the_rank` and `a_rank_is_lost_between_the_meeting_and_the_launch`.
