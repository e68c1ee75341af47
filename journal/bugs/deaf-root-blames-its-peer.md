# A host that could not receive got a healthy host blamed

A tester, which is a model, found it. The deaf host was the root of a subgroup of two. Under `run`, every healthy rank's error named that root's healthy peer.

**Cause.** A root suspects itself only if over half of its group is silent, which one of two never is. Its abort then passed its view on to the other groups.

**Fix.** Those who can know now say so. A peer that another host has answered throughout names the root instead. And a root that has heard the accused all along, but not the accuser, names the accuser.

**Not taken.** The pair's root could suspect itself when all of its peers in any group are silent. But a lost rack can hold all of those, and a healthy host would then blame itself.

**Left.** The deaf host's own ranks still name the peer, and so does a pair that shares no group with a third host.

**Tests.** `tests/simulation/test_deaf_root.py`.
