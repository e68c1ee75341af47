# Going on took 12 s when the leader was cut off

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A host was killed, and the leader was cut off just before it decided the reform.

**Cause.** The new leader had formed the group after 7.4 s. Then the root's agent, and after it every other, waited 2 s for the
old leader, though their other connections had long found the new one.

**Fix.** An agent's connections share which controller they ask first.

**Test.** `test_one_connection_that_has_found_the_leader_spares_its_siblings_the_wait` in `tests/client/test_reform_rules.py`.
