# A revoked user's ranks ran on while the leader had no list

**Found by.** A model tester.

**How it showed.** `revoke` succeeded while the user's agents were paused. The controller and the other agents restarted. The paused agents woke and were heard, and the job was still stepping 45 s later.

**Cause.** A leader with no list answered agents with nothing, though its store had the revocation.

**Fix.** It answers with the agent's own list less every grant that it knows to be revoked, and asks again when it learns of another. Taking grants off a list can let nobody in, so this needs no majority and no new message.
The tests' scripted agents used to show their lists unasked, which would have hidden the second half. They now wait to be asked, as real ones do.

**Test.** `test_an_agent_hears_of_a_revocation_though_the_leader_has_no_list`.
