# A port that heals during a restart, and then a pause, failed a step (open)

A model [found it](../suspects.md) in simulation, in 4 of 48 runs. Another ran the story of `test_a_port_that_healed_during_a_restart_does_not_make_a_later_pause_fatal` on more seeds.

| Source, oldest first | Runs that failed |
|---|---|
| 0.5.0 | 7 of 34 |
| 207d0dc2 | 0 of 36 |
| 1a5800b4 | 1 of 33 |
| a1b13ae1, 1ff3a8e3, 63cc5aff and 9142bdbc | 0 of 177 |

[More frequent reports as a rerun starts](late-rerun-is-spared.md) may have ended it. But it has come and gone before, so no change is shown to have fixed it, and it stays a known issue.

With a pause that begins within a second of the restart's end, about a third of 60 simulated runs fail, and the error says that a host paused for 20 s. No fix was tried.
`test_a_pause_costs_only_time_after_a_port_has_healed_during_a_restart` shows it, and is expected to fail.

**Expected** under [one deadline](../one-deadline.md), and not mended: the error comes inside the call's deadline, and its test now asserts that.
