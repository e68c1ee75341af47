# `place` chose a host whose only cable was drained

**Found by.** A model tester.

**How it showed.** `place --dir` wrote that host to the host file, and a submit on those hosts was refused.

**Cause.** Dead and drained links keep a millionth of their rate, so that a workload can still name them. The host therefore seemed connected.

**Fix.** The free hosts are first narrowed to those that working links join.

**Test.** `test_so_it_does_a_host_whose_every_cable_is_drained`.
