# Where switches ignore ports, a dead link failed steps

Found by a tester, a model that had written none of the code. With two spines and one uplink cut, hosts "gave no sign of life".

**Cause.** Frames and heartbeats went round by naming other links, which such switches do not heed. Only the addresses of a leg choose its route.

**Fix.** Wherever switches hash, once a peer has been silent for 2.5 s, a sender blames the legs that lost its frames, and takes the least blamed of
some random detours through one or two relays. It dials the direct lane every 2 s, and returns when that works. After five tries, heartbeats take such
detours too, and the frames' own.

**Failed tries.**

- Doing so only where a switch is known to ignore ports passed in simulation, and failed on real agents: that takes them 30 traces.
- Relays from the two racks alone failed 2 seeds of 10: with three hosts a rack, no pair of addresses may work both ways.
- Choosing the leg that had failed longest ago went round in circles.
- A heartbeat's search began again whenever a link was called slow, or an unasked pong came by a way that worked in one direction only.

**Left.** The search is random, so a fabric with very few working pairs can still run out of time.

**Test.** `test_steps_go_round_a_dead_uplink` in `tests/simulated/test_ignored_ports.py`. On 60 seeds the first step took 4.9 to 17.5 s.

**The open case.** `test_steps_go_round_a_dead_uplink_by_the_only_pair_of_hosts_that_avoids_it` is expected to fail. On eight racks of two hosts, all 7 hashes with just one such pair failed the step. On four racks of three, all 7 finished, in 14 to 21 s.
