# During a rolling restart a call had no deadline

Found by a tester, a model that had written none of the code. With agents restarted 2 to 4 s apart, a slowed step failed after 63
to 82 s, and a rank was called late after 65 to 73 s.

**Cause.** Each generation moved the carried date forward to leave itself time, and none lived long enough to use that time. A stopping agent
ended a resumed group after half a second, or joined the resumption that was under way.

**Fix.** The client keeps two dates, for hosts in reach and for links that are fast enough, and only evidence moves them (`agree/carried.py`). A trouble
of a moving step stands in the next generation until every host gets its data as planned. A stopping agent lets a group resume and run for 4 s, and a root
whose arrival timeout is over finds out who is late before it ends the group. On real agents both errors now come in time.

**Wrong guesses.** The simulator passed while real agents still failed. There the controllers replanned for the slow link, and the new planned time
lifted the limit; so the call keeps its first. Real progress also comes in lumps, and its mean hides a slow host for long, so a rerun's slowest host must be set to end within two thirds of the limit.

**Costs.** An agent that is stopped within 4 s of a resumption takes up to 8 s longer to go. A call that is slowed but would keep to its limit waits until the restarts stop, as a long one does.

**Tests.** `test_a_rolling_restart_does_not_put_off_the_arrival_timeout` in `tests/simulation/test_one_deadline.py`, and
`test_a_rolling_restart_does_not_give_a_slowed_step_more_time` and the random stories in `test_healing.py`.
