# Errors named a healthy neighbour in place of the lost host

Found by a tester, a model that had written none of the code. A model then told 128 simulated stories of pipelines, servers and chains of subgroups. In 74, some rank waited for good, or its error had no host or a healthy one in `hosts`. A program that replaces `error.hosts` would have replaced the wrong machine.

**Cause.** A failure travels from route to route, and from subgroup to subgroup, as an abort or a close. Those carried the words but not the fields. An exit with no close carried neither.

**Fix.** Whatever passes on a failure passes on its cause too, and an agent keeps a host in it that is outside the group. A process that exits after an error says so first.

**Test.** `test_every_error_names_the_lost_host_within_30_s` in `tests/client/simulation/test_hearsay.py`. The model of the agents gave no causes, so it had to learn them first.

**Left.** Beside an agent's restart, a few errors have the kind `other` and no host, and one story in 480 named only the healthy rank that had left. So does an exit that skips `atexit`.

**A first try caused two bugs,** which another tester found. It aborted every group at exit, and so failed a call in the program's own exit handler. Now the agent only keeps the words for when the connection ends. And it passed on an error that had been handled long before. Now any later call ends that. `test_an_error_that_was_handled_neither_fails_nor_explains_later_calls` shows both.

**A try for exits that skip `atexit` was undone.** A process gave its agent those words as soon as the program met the error, and took them back at its next call or reform.
`test_a_rank_that_ends_abruptly_after_an_error_passes_on_the_lost_host` then passed, but `test_after_a_loss[a_second_loss_is_heard_too]` failed. There a rank meets one loss, and is itself lost before its next call.
The others were told of the first loss again, so a program that shrinks its group by `error.ranks` would have kept a dead rank. To an agent the two stories are alike, and naming a rank that has truly gone is the safer mistake.
A program that ends with `os._exit` can close its group first, which passes the error on.
