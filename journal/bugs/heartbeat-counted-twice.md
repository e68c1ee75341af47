# The metrics could count a heartbeat's steps twice

Suspected by a model, by reading, and shown by another in tests.

**Cause.** The leader skipped a repeat only if it followed its original at once. One that was held up on an old connection could come after later heartbeats.

**Fix.** It remembers each host's last eight.

**Test.** `test_a_heartbeat_that_was_held_up_behind_later_ones_counts_once`.

**Left.** A leader that is scraped after it has counted a heartbeat, and is lost before it answers, leaves the next to count it too. `test_so_does_one_whose_leader_is_lost_before_it_answers` is expected to fail.
The agent cannot know whether it was counted. Never repeating would lose steps in every failover, and exactness would take a write to the store for every heartbeat.
