# With priorities, a healed uplink stays rated slow

A model saw it [in 3 of 5 runs on a testbed of four hosts](../healing.md#with-priorities-on-two-leaves-open).

**Tried.** On eight simulated hosts, with two sizes of call, the rating was lifted within 3 s in all four runs that had one.

**No test,** since only real agents show it, by chance and after a minute.
