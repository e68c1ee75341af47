# An agent's restart started the count of a silence again

A model found it while it checked the eased limits. With `silence_s=8`, a rank froze, and another host's agent restarted 7 s later. The error came after 18 s.

**Cause.** While a group resumes, the controllers keep its limit on silence. They went by reports that agents begin to send only then, so they counted from the start of the resumption.

**Fix.** They also go by the agents' heartbeats, which never stop, and which say for how long a rank has been frozen. They still listen for 4 s first. Time in which no host's heartbeat came does not count against a host.

**Failed try.** Moving only the start of the count was not enough. An agent reports a frozen rank as alive for 3 s more, and those reports put the error off.

**Cost.** If a host has been cut off from the controllers alone for longer than the limit, a resumption now fails after 4 s, and not after the limit and 3 s.

**Left open.** If the leader changes too, the new one has never heard the silent host, and waits 22 s as for a restart: `test_the_limit_holds_though_the_leader_changes_too`.

**Tests.** `test_a_restart_does_not_start_a_short_limit_on_silence_again`, `test_a_silence_from_before_the_restart_counts` and `test_a_short_pause_from_before_the_restart_costs_only_time`.

**Undone, so this is open.** A tester, also a model, showed that cost on real processes: a host that had been stepping was called silent for 10 s, after 4 s. A further try should date a silence by what the group's root saw.
The first test is expected to fail again, and the others went with the fix.
