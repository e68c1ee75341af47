# A PyTorch rank that an error ended did not pass the lost host on

Found by a tester, a model that had written none of the code. Release 0.5.0 has it too.

**How it showed.** Host a sums with c in one `new_group`, and then with b in another. c is killed, and a's uncaught error ends its Python. b's error had `kind="left"` and named only the healthy a.

**Cause.** At its exit a rank tells its agent why it leaves, for each connection and the subgroups that it lists. A process group is taken off its parent's list, since PyTorch destroys each by itself.

**Fix.** The launch's `Family` keeps those subgroups until they are closed, and the exit speaks for them too.

**Test.** `test_an_exit_passes_the_lost_host_on_to_groups_made_as_pytorch_makes_them` in `tests/client/simulation/test_hearsay.py`. The tester's script passes on real processes.
