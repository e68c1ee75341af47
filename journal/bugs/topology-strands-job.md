# `topology apply` could leave a job with no schedule, or drop a launch's host

Testers, which are models, gave both as leads.

**Cause.** Only the hosts of known groups were checked, and not their routes. A launch of over 64 hosts asked for no plan until its first call, so it was not known.

**Fix.** A topology is refused if it would disconnect a job, as a drain is. That counts drains, `avoid_links`, `no_relay` and relay buffers of 0.
A live host may be dropped only once a new heartbeat of its agent lists no launch.

**Cost.** Dropping a live host takes up to 6 s longer.

**Test.** `tests/control/test_new_topologies.py`.
