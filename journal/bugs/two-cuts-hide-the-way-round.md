# Two cuts hid the way round them

Found by a tester, a model that had written none of the code. Three hosts each had a cable to two gateways. After two cuts the only way from one to the root
passed both gateways and the third host. A healthy host was blamed after 20 s, and steps that survived took 9 to 17 s. 0.3.0 had it too.

| Cause | Fix |
|---|---|
| The way that was left shared a live part with each dead one, so it always cost more than either | A search that comes back to a failed path guesses at a dead cable on it, until another path comes up (`protocol/untried.py`) |
| The pump dropped a copy whose first connection had just been given one. That was usually the copy that explored | It drops one only if that connection has been stuck for 0.1 s |
| Resends took each host with a dead port for a poor relay, and two of those cost more than a dead link | Only a slow port counts there |

Of 238 small simulated fabrics with two to four cuts, 41 had failed a step. With the first fix two did, and with the second none. The third took the mean time of ten steps from 7.6 s to 1.4.

**Failed try.** Never going back to a failed path lost gateway histories 557 and 2004, where a good path fails by chance. Some tries now go by prices alone.
Any such change draws those storms anew. On 360 others with a dead relay none failed, before or after.

**Cost.** Up to 16 more searches for a try, and none on a fabric of over 2,048 links or where switches hash.

**Tests.** `tests/simulation/test_two_cuts.py`, and `test_two_copies_at_once_may_share_their_first_connection` in `tests/pump/test_moving.py`.
