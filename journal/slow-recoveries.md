# The slow recoveries of 0.5.0

Fault runs had recorded these, mostly with no cause. A model replayed them on the simulated cluster, which runs the real clients and controllers. Going on within 10 s is an aim, and no guarantee.
Tests are in `tests/client/simulation/test_recovery_times.py` unless a page is linked.

| What was seen | Outcome |
|---|---|
| A stopping agent waited 16 s for a lost root | [Fixed](bugs/stopping-agent-waits-for-a-lost-root.md) |
| An error took 22 s whatever `silence_s` was | [Fixed](bugs/power-loss-in-a-restart.md) |
| A death before a first message took 20 s | [Fixed](bugs/death-before-first-message.md), under `run` too |
| A cut or a freeze just after a kill took 20 to 27 s | No bug. If it comes before the reform's test of contact, the survivors of a host's death go on in under 10 s. If it comes later, it is a new fault of the new generation, where a pause of 15 s must cost no error. After a rank's mere exit, a reform allows for such a pause too |
| With a frozen root, a dead host and a third cut off, going on took 22.5 s | The reform's test of contact now leaves out a host that is cut off. These three faults were not replayed together, since the simulated root never pauses |
| Seed 88004 took 31.4 s | No cause is known, and it was not run again |
| After a rank's exit, a host or its agent dies during an election, and the reform waits 20 s | Open: `test_a_crash_during_an_election_is_not_taken_for_a_pause`. No leader saw its connection close. The other agents could find that it refuses connections, but nobody asks them to try |
| A leader and a host were killed together, and a job with `silence_s=3` took 25 s to be whole | Open: `test_a_short_limit_on_silence_holds_between_two_runs`. That job made many short runs, and 9 of 14 replays of it took 21 to 22 s. Between two runs a silent host gets 20 s whatever the limit. Inside a step, the same two kills cost about 4 s. A shorter wait was not taken, since a rank that is left out there may hold the only copy of a change to its shard |
| With `silence_s=2`, a lost rack was reported after 7.1 s, and not 7.05 | Open. A restart beside the loss would explain it, as [L11](eased-limits.md) does, but that run's record was not read |
| Where switches ignore ports, the search for a way round may run out of time | Not reproduced, and not ruled out. See below |

## The search where switches ignore ports

One of two uplinks was cut in simulated fabrics of four racks, each with other hashes.

| Hosts in a rack | Fabrics | Failed | Slowest step that finished |
|---|---|---|---|
| 3 | 70 | 0 | 18.3 s |
| 2 | 71 | 1, in which no chain of hosts worked in both directions | 7.8 s |

A random detour has at most two relays. Of 925 more fabrics with two hosts in a rack, none that was still connected needed three.

## Seed 88002 again

It ran with `--limit-s 170`, on four cores of a full machine: 24 faults, 1,024 steps, no wrong answer, errors within 3.1 s, going on within 5.0 s.
It failed `late_ranks_told`: a spare heard of the end after 151 s, where the check allows 30. An earlier try was cut off by its time limit, probably in the same wait.
