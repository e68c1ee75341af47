# Priced trees: letting the flow choose trees and relays

Ratios are over the joint bound. Times are single runs on one to three busy cores. `python -m benchmarks.random_jobs` writes the jobs, named by fabric and seed.

## The problem

[Joint paths](joint-paths.md) came within 1.021 on the jobs that they were built for. So I drew ten at random, on 1,024 hosts. Four ended at 1.15, 1.34, 1.78 and 1.90.
Their trees were fixed before the flow, for the cuts around hosts, racks and pods, and nothing passed through a host outside its group. Jobs that needed relays went to
the planner of shares, which took 223 s for 12 scattered groups on a torus, and ended at 1.39.

## The options

| Option | Outcome |
|---|---|
| More fixed shapes, such as one for dragonflies | Not built. The four failures had at least three causes |
| Whole trees as columns, each with its routes | Not built. A tree of 64 hosts touches 250 links, so I expected tiny steps at sharp prices |
| **Local moves under the flow's own prices** | Kept |

A path through relays is just a longer route of its pair, so the flow needed only a search that offers such paths. Where two paths of one chunk meet at a host, the later one
starts from there, which only lowers loads. A shard is split into up to 16 strands when a move suits only part of it. The mean of the last prices, rounded, is the certificate.

## What each change gained by itself

| Change | Job | Before | After |
|---|---|---|---|
| New parents and swaps, among a group's own hosts, with a certificate from the fills | `dragonfly-8` | 1.777 | 1.002 |
| The same | `pods-6` | 1.905 | 1.704 |
| Paths through relays | `dragonfly-2` | 1.303 | 1.001 |
| Guests, which copy or sum | `pods-6` | 1.704 | 1.065 |
| No more hops than the latency allows, and stopping at 1.003 | `rails-full` | 1.019 | 1.010 |
| All of them | `dragonfly-full` | 1.021 | 1.001 |
| All of them | That torus | 1.39 in 223 s | 1.06 in 6 s |
| All of them | 18 small random mixes, worst | 1.077 on shares | 1.008 |
| No grain may overfill an idle link | A fallback on 1/128 of worn rails | 4.13 | 2.25 |
| The same | `examples/training` | 1.0013 | 1.0008 |
| A late gather's cut is sought only around hosts, racks and pods | The slowest of `fallbacks` | 1.4 s | 0.7 s |

In the end 23 of 24 jobs on 1,024 hosts were within 1.011, and all of seeds 30 to 41 on 4,096. Seeds 100 to 111 were first planned after the last change to the method: 1.0074 at worst.

## What failed

- **Tuning for `pods-6`.** Twice the guests, three times the strands, twice the hops, a smaller least gain, and guests under guests all left it between 1.064 and 1.071. Its
  groups lie wholly in slow racks. I think that the bound is what is weak there, but have not shown it.
- **Finely stepped prices as a certificate** mostly prove less than prices of 0 or 1, which are therefore tried first. They win on a torus.
- **Cancelling every link that both sides of a move have.** A guest replaces two sends from one port by one, which that hid. A test found it.
- **Keeping the last round's flow.** A round starts on soft prices, so one that ran out of work ended worse than the one before: 1.093 against 1.065.

## What is left

- The planner of shares is no longer a rival, except with a fixed grid or a message cost. It remains for those, for tiny buffers, for `--exact` and for gathers of over
  1,000 hosts, because a period cannot serve them. Deleting it would refuse inputs that 0.4.0 planned.
- The service does not refine. Deep trees have run badly on agents, and its ledger of buffers has no guests. On a dragonfly its flows are therefore as poor as the "before" column.
- A refined call can repeat thousands of times, with pieces of a few bytes. It shows what the links allow, and is no schedule for real frames.
- A dispatch's rule copies within domains, but its bound allows any tree for each token. Of 14 random jobs with dispatches (seeds 50 to 63), five ended at 1.023, 1.05, 1.10, 1.14 and 1.51.
- Of 90 random fallbacks, 10 were over 3 times their bound, up to 10.6. Nine had 1/128 of the links between switches, and one 1/8. Eight were on dragonflies, whose bounds
  count on outside relays, and two were groups of 2 and 4 hosts on rails, which need over 10 routes a pair.
