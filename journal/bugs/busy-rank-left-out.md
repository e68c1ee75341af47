# With the root frozen, a reform dropped a busy rank

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** The rank was 8 s behind, and nobody could tell it that its generation had ended.

**Cause.** Agents reported only ranks that had heard, or whose call was held up.

**Fix.** Heartbeats list every rank's place. A reform waits for all that are alive and not blamed. If no rank has seen a
fault, a new leader also gives the others time for a heartbeat.

**Test.** `a_rank_is_busy_and_no_root_can_tell_it` in `tests/client/simulation/test_programs.py`, which also catches the bug when
it is planted again.

**Related.** A rank whose call waited for the silent root was still dropped after 7.5 s. Waiting for its own deadline would have
held the others for 23 s whenever it was really cut off. Now the answer to its agent's report ends that call, so the rank comes
and is tested like any other (`a_late_ranks_call_waits_for_a_frozen_root`).
