# After two kills, a send failed only as late

A recorded run under load showed it once. It was reproduced on a testbed from a guess, not from that record, so the run's cause may have been another.

**How it showed.** A rank was killed, then its agent, and a replacement was admitted. A first message to that rank in an older subgroup
waited for the whole arrival timeout.

**Cause.** The route named a dead agent, so it tried to resume. The controllers took the replacement's signs of life for the missing
rank's. Agents [already told the two apart](replacement-hides-dead-rank.md).

**Fix.** The launch's record says in which generation each rank was last replaced. In a subgroup from before that, it has exited. The error came after 1.6 s, and before the fix after 60.

**Test.** `test_a_replacement_does_not_hide_a_death_once_its_agent_has_died_too` in `tests/client/simulation/test_lost_agent.py`.
