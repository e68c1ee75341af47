# A large job kept its slow schedules after a guest had returned

**Found by.** A model tester.

**How it showed.** An idle host that relayed for a job was drained, and the drain was undone. The job's fullest link stayed at 117 s, where it had needed 32 s, and no schedule was labelled.

**Cause.** A joint plan's basis counted every host as one of the job's, so a shunned host's ports were recorded as working. Its return then changed nothing that the plan knew of.

**Fix.** Only the job's own hosts count as its members there. A guest's return now shows as opened links, as it does for a group that is solved alone.

**Test.** `test_idle_hosts_relay_for_a_flow_except_while_they_are_drained`.
