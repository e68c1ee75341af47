# Busy hosts' frames left a drained link late (partly fixed)

Found by a model that ran [an earlier bug's](ecmp-ignores-drain.md) script beside two others on three cores. From 10 to 20 s after the drain, the cable still carried 0.17 of another's bytes, and the script allows 0.1.

**Cause.** A host that is short of processor time sends only two probes a second. The probes that move frames shared those with the ones that learn routes and move acknowledgements.

**Fix.** They go first, and may overdraw the host's budget by 12 probes. No switch is asked more often.

**Measured,** with three such testbeds at once on three cores. From 20 to 25 s the cable carried 0.02 to 0.06, against 0.02 to 0.43 before.

**Still open.** From 10 to 15 s it carried 0.08 to 0.24, against 0.18 to 0.30, since each connection needs a probe.

**Cost.** Learning routes waits for those moves.

**Test.** `test_on_a_busy_host_frames_leave_it_before_other_probes_go`.

`test_the_frames_of_56_connections_leave_it_within_10_s` shows the open case, and is expected to fail for a busy host. That takes 21 s, and an idle one 7 s.
