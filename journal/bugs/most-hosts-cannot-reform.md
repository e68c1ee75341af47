# Two of three hosts could not reform before their first step

Found by a tester, which is a model. The third had three of the five ranks.

**Cause.** [An earlier fix](missed-admission-goes-on-twice.md) counted only ranks, and also applied to groups that had never shrunk.

**Fix.** It applies only after a shrink, and half of the hosts are enough. The record does not say how many hosts were left out, so each such rank counts as one.

**Test.** `test_half_of_the_hosts_go_on_though_they_have_few_ranks`.
