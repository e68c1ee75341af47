# A restore ended a healthy running job

Found by a tester, which is a model. Release 0.5.0 has it too. The backup was from before a `topology apply` and before a member's agent first registered, and the cluster had no `--address-base`.
Within 25 s every rank raised "too slow", and blamed a healthy host.

**Cause.** The restored topology made each agent load the cluster at once. One that did so before its peer had registered again forgot that peer's address, and nothing loaded it again.

**Fix.** An agent keeps the last address that it had for a host which the controllers do not list, unless they list that address for another. It still asks them before a new group forms.

**Test.** `test_an_agent_that_a_restored_store_lacks_keeps_its_address_until_another_has_it`. On real processes the job then kept stepping after four kinds of restore, one of them of empty disks.

**Mended in 0.8.0.** If the backup listed the member at an earlier address or port, its peers took that, and called it dead. An agent now remembers the incarnations that it has seen replaced,
and believes one of those only if the leader has heard from it. `test_so_does_one_that_it_lists_at_an_earlier_address` shows that.
