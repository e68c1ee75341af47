# A review of paced leases, sums as they are read, and moves

A model that wrote none of it read most of the agents', clients' and rendezvous's code from 90383f79 to 93ed6025 for its likeliest wrong answers, and tried them on real agents.
It had 45 minutes and three loaded cores. Each run took 25 to 110 s and was made once, so a rare fault can have escaped. No bug was planted to test its tools.

## What it found

| Fault | State |
|---|---|
| A spare that starts after its job's end runs the job by itself | [Mended](bugs/late-spare-ran-the-job.md) |
| A spare that starts before its launch has formed does so too, and the launch's own ranks then become its spares | Open. The manual says to add spares only once `launches` lists the launch |

Both come from one guess: a process that shows an id and a size does not say whether it is a spare. Left to try: let it say so, as with `TIMEWEAVE_SPARES` equal to its size.
It could then wait for its launch, and as many ranks as the job has could be spares too. A launch of another size could again reuse the id of one that crashed, where now it waits as spares until `rejoin_timeout_s`.

A wrong guess: a spare seemed to run beside a living job after a controller's restart. But each of the testbed's launches is another owner, and so the id was rightly ignored. With one granted user it waited.

## What it suspected in vain

The runs with faults were under `run`. Each rank checked every byte, and recorded each call's step, version, label and time. Ranks agreed on all of those but the time, and ended with equal states.
Faults lasted up to 3 s, except in the row on open calls.

| Suspicion | What ran | Result |
|---|---|---|
| A leased step commits wrongly, or on two versions | 15,600 steps of four kinds on 6 hosts with hashed routes, under 146 faults: loss of up to 30%, cuts, a dead spine, pauses, kills and restarts. 4,800 of the steps were in the two runs whose calls were large enough to be paced, where agents counted 20,000 paced steps in C. Two runs had `SHORTCUT_HOSTS` at 2, so that the root's C gave the orders | All right; the longest call took 1.9 s |
| Such a call stays open | The root frozen for 32 s, and a member cut off as long | Calls failed within 23.1 s |
| Guests add terms wrongly on pumps with threads | Four groups' reduce-scatters of 4 MiB of integers, with `JOINT_FROM_GROUPS` at 4. Two of the four versions that were inspected had 32 repeats and guests that add. 12 pauses, kills and restarts of guests | All right; no call failed |
| The all-to-all with no plan fails under hosts' faults | The limits on hosts lowered to 2; about 1,300 such steps among 4,850, under 34 faults | All right |
| A reform with a guessed anchor loses a shard | 18 hosts and 2 spares; 9 kills, of which 3 were of the first host | Each shard was exact |
| `job move` loses a shard | 19 moves, each followed within 0.3 s by a kill of that host, another or the controller | Each shard was exact |
| The C of short dispatches misreads an array, or mixes up handles. One program for all counts keeps stale ones | 1,500 rounds of up to three calls, in flight or not, with old handles, one or two ranks a process, no tokens, seven types of ids, and reversed, strided, unaligned or shared arrays | All equal to numpy's |
| A combine by teams has other bits on agents than on the rank | 51 combines on 8 ranks, both ways, in four types, with signed zeros | The same bits |
| A tensor's memory moves under an open call. Ranks on PyTorch's short way do not pair with others | 2,350 all-to-alls on 3 ranks, with storages freed, grown, shared, copied or saved meanwhile | All right. Only growing a tensor under an open call was refused |

## Only read

- A fold is done as its term is read only if nothing else awaits that term. Tied terms always have a second order, so a guest's sum cannot replace one that is being added.
- A spliced partial sum whose buffer is reused fails its checksum.
- The root's orders from C have no table or label. Each place that sends them waits until the hosts have reached the lease's first step.
- A share that lists a link twice counts its last entry, both where its schedule is verified and where shares are added up.
- A move checks its launch's owner, and a launch's own credential is refused. An id finds only its owner's launches.
- Repeats that agents expand come from the same function as the flat schedule's. No run had tiny pieces that share frames.
- A numpy view of a shared tensor does not keep that tensor's storage from being resized, and only calls through PyTorch hold it. That was not tried.

It did not read the planners, the coordinator or the datagrams' windows. Sums of floats through guests, and groups that really have over 64 hosts, were not run.
