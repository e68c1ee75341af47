# Rules that simulated runs must keep

Most of 0.7.0's bugs in the transport broke one of four plain rules, in cases that no test looked at: a flood, a repeat with no end, a forbidden link, or a healthy link that was rated slow.
So a referee now checks the rules after the runs of `tests/simulated`, whatever each test is about. `tests/simulated/rules.py` states them. That adds about 20 s of processor time to the suite's 35 minutes.

## What 360 runs showed

| Rule | Runs that broke it | What was done |
|---|---|---|
| All is quiet 15 s after the last call | TCP's connections on long links, which are pinged for 60 s by design | The rule waits that much longer there |
| | One run whose agents were 20 times too slow sent 1,760 bytes | Not looked into. Runs that count processor time are left out, since steps that run in C are not seen as payload, and a real clock does not replay |
| At most 1.5 times the payload | Beside a dead uplink whose switches ignore ports, 1.6 to 1.7 times | Marked |
| No frame on an avoided link | None | It covers static routes. Behind ECMP switches, only traces keep data off a link, and `test_forbidden_links.py` has those cases |
| No healthy link is rated slow | Three tests of open bugs, and one at real speed with trains of packets | Marked. Only ratings that last to a run's end count |

Three later tests of short calls are marked too: a mesh of pairs and a long link for their repeats, and a cable that loses half for 560 late bytes.

A mark excuses a rule, and does not demand that it is broken. A run that ends in an error is not judged. This simulator still has no pauses: those are tested in `tests/pump` and `tests/simulation`.
