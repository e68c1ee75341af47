# The datagrams of many groups pass a low `max_gbps` (open)

Found by a tester, a model: a hundred groups that dispatched small tokens passed the ceiling over twofold. Another model captured such a link on a testbed.

| Hosts, and each one's tokens | Ceiling | Payload, over the ceiling | All bytes | After the try |
|---|---|---|---|---|
| 2, one of 64 B | 0.4 Mb/s | 0.03 | 2.3 to 2.8 | 1.5 to 2.9 |
| 2, 16 of 256 B | 0.8 Mb/s | 0.6 to 0.7 | 1.6 to 1.9 | 1.0 to 1.8 |
| 4, 8 of 1 KiB | 3.2 Mb/s | 0.5 to 0.9 | 1.1 to 1.5 | 0.8 to 1.25 |
| 2, 16 of 256 B | 10 Mb/s | 0.2 to 0.4 | 0.5 to 0.7 | |
| 4, 64 of 1 KiB | 10 Mb/s | 0.88 to 0.98 | 1.05 to 1.12 | |

Each row is three rounds of 100 groups, on three busy cores.

**Cause.** The frames keep to the ceiling. The rest is statuses, their answers and reports, about 1 to 1.5 Mb/s in all. Each member of an open call sends a status at least once a second, and
each new step causes a report that lists all of its host's open ones. A step pays a fixed 450 bytes for each sender.

**Failed try.** No status before a capped step's time is over or a second has passed, and reports spaced by their size over the ceiling. A new group's tables and the report at each new step remained.
It also made lost votes wait up to a second, so it was undone.

**Not chosen.** Making steps pay for those bytes. They grow with the time that steps are open, so a slower step sends more. One status for all of a host's groups would mend it, and changes how faults are found.

**Test.** `test_the_datagrams_of_many_small_dispatches_keep_to_the_ceiling_too`, which is expected to fail.
