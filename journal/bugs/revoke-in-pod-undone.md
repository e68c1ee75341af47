# With a read-only folder, a restore undid a revocation

Found by a tester, a model that had written none of the code. `revoke` had reported success, and the grant read and launched again.

**Cause.** The note in the cluster's folder was the only copy outside the store, and a failure to write it was swallowed.

**Fix.** Agents save revocations, never drop one, and tell a leader of those that it lacks. After a start, grants wait for the hosts to be heard. `revoke` waits for the agents'
copies, and fails if there is no copy at all.

**Not taken.** Voiding every grant at a restore would stop all users, and would still miss a snapshot.

**Test.** `tests/control/test_lost_revocations.py`.

**Cost.** `revoke` takes up to 4.5 s. After a start of all controllers a grant waits up to 4 s, or until an agent is heard if any has ever run.
