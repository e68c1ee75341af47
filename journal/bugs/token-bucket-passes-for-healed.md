# A slow port behind a token bucket is taken for healed

A model saw it [on separate machines and on the testbed](../separate-machines.md#a-port-behind-a-token-bucket).

**Cause.** Until a bucket runs dry, nothing tells it from a healed port. After a relapse the estimate doubles only once a second, but no further relapse slows that, so a bucket of two seconds passes every time.

**Fix.** Open. The first mistake cannot be avoided, but the later ones could.

**Test.** `test_a_port_behind_a_bucket_of_two_seconds_is_not_taken_for_healed_again_and_again`, which is expected to fail. It tests the estimate alone, since the simulator has no buckets.
