# Among many leaves, a drain could leave a job with no schedule

Found by reading. With 70 leaves, two spines and ECMP, draining one leaf's link to the first spine and another's to the second was accepted.

**Cause.** The switches still had a path, through a third leaf, but forward along no such route. Above 64 leaves the leader did not look at routes,
as listing each pair's takes too long.

**Fix.** One search finds the pairs of leaves that keep a path of the fewest hops, and only the others' detours are listed.

**Not a bug.** The planner's refusal. Routes are installed once, or hashed among the shortest, so no address sends a frame along another path. On 300
random fabrics with avoided links, the planner and its fallback each found a schedule exactly when offered routes and relays joined the hosts.

**Limit.** Where two leaves have more than 64 shortest paths, only 64 are offered, and the leader counted on any of them [until later](drain-leaves-no-schedule.md).

**Test.** The last three in `tests/control/test_drains.py`.
