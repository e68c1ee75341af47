# On a dragonfly, the service's flow is far slower than that of `plan`

A model noted it as it [built the refining](../priced-trees.md). With 32 groups on 128 hosts, the fullest link needs 1.76 times as long as the whole of `plan`'s schedule.

**Cause.** The service does not refine its flows.

**Fix.** Open. None was tried.

**Test.** `test_the_services_flow_on_a_dragonfly_is_nearly_as_quick_as_plans`, which is expected to fail.
