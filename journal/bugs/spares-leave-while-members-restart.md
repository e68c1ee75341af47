# Spares left while all members were starting again

Found by a tester, a model that had written none of the code.

**How it showed.** Every member's host was killed. Their agents were back in 2 s and their programs in 20 s. The spares raised "has ended in an error", and the job went on without them.

**Cause.** A new agent's empty list of ranks was read as "they have left".

**Fix.** At least one agent that served the job's last generation must say so. Otherwise the spares wait for `rejoin_timeout_s`, as for lost hosts.

**Test.** `test_a_spare_outlasts_members_that_start_long_after_their_new_agents` in `tests/client/simulation/test_idle_spares.py`.
