# After a cut, frames crawl over a thin second network (open)

Found by a tester, a model that had written none of the code. Four hosts on leaves and spines at 100 Gb/s also had a port of 1 Gb/s each. With one uplink cut, a step
of 1 s failed as too slow, or took over 40 s. Without those ports it took 2 s. One thin cable beside a dead gateway did the same.

**Cause,** by reading. A way round is chosen by doubt and then by length, never by rate. Frames that have gone to the thin way stay there, as it answers at its full rate.

**Tried.** Half a dead link's price on each link with under a twentieth of the busiest one's rate. The simulated step then ended, but after 26 s where 4 would do. It was left out: any such
price can also keep frames from a thin way that is the only one, and that was not tested.

**To try.** Move frames that would wait for seconds on a path that works, if a far quicker one has no strikes.

**Test.** `tests/simulation/test_thin_network.py`, of which the second is expected to fail.
