# Planned relays at real speed

A plan that relays over cables between servers took 1.31 times the bound on 64 simulated hosts, and 1.5 on 256. With Linux's socket buffers in the simulator it became worse.
Figures are single runs of the cases `relay-slow-64` and `relay-slow`, with no slowdown and 128 MiB a rank.

## Healthy

| Each change, in order | 64 hosts | 128 | 256 |
|---|---|---|---|
| A relayed frame waits for its own path, since its spares are the full routes that the plan went round | 1.7 to 3.3 | | 1.74 |
| A cable between relays has 4 connections, by sender | 1.36 | | |
| 12 connections | 1.12 to 1.14 | | 1.42 to 1.66 |
| A relay's own frames are spread over those too, by receiver | 1.04 | 1.17 | |
| Headroom of 4.5% in place of 1.8% | 1.065 | 1.06 | 1.10 to 1.12 |

The cables were rated at half of their rate, and that was true of their one connection. Its 3 MiB all lay in the port's queue, while its acknowledgements lay in the queue of the other direction.
With no reflexes at all, 128 hosts took 2.08.

## Once a relay slows

The relay's three ports fall to 10%, and its own bytes must use all three.

- **Deals rang.** Its two leaf ports were dealt 21% and 48% of its bytes in turn, for a whole step of 1.29. Frames that have left a path go by how far each weight is above the mean.
  Where a plan is far from the prior, a small change of weights swings all of them. `Dealer._damping` shortens a change until it moves no more frames than was meant. That step then took 1.04.
- **The links into it were rated at 2 to 35%,** though they were whole: frames across them were overdue because their answers waited. A link whose arrivals are prompt, and whose way back has a standing queue, no longer counts as busy.
  On 32 hosts, the seven steps after the fault went from 1.03-1.52 to 1.05-1.17.
- **Its cable went unused until the next plan,** which held steps at 1.47 to 1.5. A host whose ports are all slow now seeks a path by each. This was not timed by itself.
- Forgetting all weights when a second port slows gained nothing.

## Later figures

After the first changes for [a training job's mix](training-mix.md), with agents prepared by `connect()`. Which change gained what was not measured.

| Hosts | Healthy | The step in which a relay slows | The next steps |
|---|---|---|---|
| 64, two seeds | 1.065 | 1.12, 1.13 | 1.05 to 1.16 |
| 256 | 1.065 | 1.55 | 1.43, 1.28 |

At 256 the relay's cable stayed rated at 4% for a true 10%. In another run, healthy cables between other relays were rated at 23 to 66%. Neither has been diagnosed.
