# Sending a token across the spine once

On healthy links a tuned spraying sender ties with a schedule, because both are at the all-to-all's
bound. An early fluid model of Larchmont showed the way past it: with the top 8 of 256 experts, one
copy a rack needs half the time of one copy a server when a group straddles two to four racks.

Simulated figures below are from the protocol's simulator, with one group on its share of the
uplinks, at slowdown 1000. They are a step's time over its token bound, without the all-gather.

## How the hosts learn the routing

A relay must know a token's other destinations, and a rank must know its number of rows to allocate
them. At first every rank gathered every token's destinations: 16 MB a rank for 256 ranks of 4,096
tokens, which each agent then scanned.

| Option | Steps in a dispatch | Outcome |
|---|---|---|
| An all-gather of destination ranks (commit e205f21) | 2 | Kept for calls of up to 512 KiB of routing, where a further step would cost more |
| **Counts, then each host's own records, then rows** | 3 | Chosen for larger calls. A host gets 5 MB, and the pump's rows are exact and fixed, as in any other step |
| Counts, then rows with their routing in the frames | 2 | Not built. An early experiment timed its bookkeeping alone at 1.3 to 2.5 ms before the first byte |

The last looks best, but its figure leaves out the frames. The steering needs every send, with its
length and due time, when a step starts. A relay's onward sends depend on the domains, and those
on the version, which is chosen only once the step is called: so ranks cannot count them beforehand.
That leaves sends whose number or length changes during a step, or a step that is refused and
repeated when the domains have changed. A combine also needs laps that all hosts agree on, which
frames in order of arrival do not give. Either is a second kind of run in the pump and the loop.

## Finding domains

The first guess was to use the prices of the job's own linear program, and nothing else. It fails for
the main case: a group of 8 hosts alone on two racks is limited by its ports, so its uplinks have no
price, and relaying gains 1.00. With its three neighbours on the same uplinks it gains 2.25 in the fluid model. A planner
sees one group. So each division is also timed with the share of the fabric that the other hosts on
its switches would leave.

Clustering by the plain price of a path also fails. Two hosts of an old rack (2/40) are further apart
than two in different new racks (4/100). Each host's cheapest link is now subtracted, since every
copy pays it. Setting ports' prices to zero would have been simpler, but would lose the domain of
accelerators that share a fast inner switch. A spare cable is cheaper than a port, and split its
hosts from their rack; hence a third set of prices, without such cables.

## Timing both stages

Stages cannot run one after the other: on two racks the ports are as busy as the uplinks, so that
would nearly double the time. The all-to-all planner's epochs cannot be used either, as they may
put a relay's whole onward stream before its tokens come. So every stream spans the step.

A stream to a relay can be cut evenly, like any other (commit 1f27efe), or at fixed phases that the
host beyond the relay can also work out. Medians of five or six steps on 32 hosts in four racks, at a fixed
pace on the planned paths:

| Stream to a relay | Cut | Dispatch | Combine | Frames a host sends in a dispatch |
|---|---|---|---|---|
| 14 frames | even | 1.15 | 1.21 | 465 |
| | fixed phases | 1.15 | 1.20 | 530 |
| 4 frames | even | 1.40 | 1.42 | 139 |
| | fixed phases | 1.31 | 1.27 | 159 |

Fixed phases stay. Sizing their number by the domain, not by a constant, saved 9% of the frames on two racks.

Tried and dropped: eight paths for each pair in place of three (1.13 against 1.15, for nearly three
times the connections), and forgetting the loop's prices between steps (no gain).

Under the closed loop the four-rack case took 1.27 to 1.31, against 1.15 at a fixed pace: with 24
senders on each slow uplink, the loop's first estimator rated healthy links down. With real bytes on
64 hosts and no idle core it took 3.6, and 2.0 with the loop switched off. Opening each step at a
speed that follows the host's own bytes had a popular relay start slowest, so all hosts now open alike.

## The cost of a table

Routing is new at every step, so the layout is on the step's path. Milliseconds for a dispatch on a
host of middling popularity, among 256 ranks with 4,096 tokens each, on a busy machine:

| Layout | Time | What changed |
|---|---|---|
| In numpy (commit 43d25ba) | 715 to 925 | |
| Trees in C, and the pump's rows in numpy (e205f21) | 225 to 305 | |
| All in C, from the host's own records (cf796e5) | 36 to 60 | Two counting sorts, and 4 bytes for each place where a row had two segments of 32 |
| Sets of bits for sorted lists, and buckets that fit the cache, on one thread | 29 | |
| The same on eight (7577ca2) | 11 | Trees go by chunks of records, and frames by parts of the step |

The guess for the third row was 8 ms, and it was wrong by five times: a token's few short loops all
have lengths that cannot be predicted. Of the last row, about 2 ms is the pump's check of its tables.
Choosing paths, dealing and starting the run add about 6, and grow with the frames, not the tokens.

A combine lays out again, and keeps nothing from its dispatch. Its frames differ wherever its rows'
size or its version does, and a job may hold a thousand handles.

With real agents on an idle machine (`first_token`), the first row then left the agent after 25 ms in a dispatch
and 42 in a combine, against a target of 10.

### Instalments

| Option | The agent's part, ms | Outcome |
|---|---|---|
| One table on eight threads (7577ca2) | 25 and 42 | |
| A quicker layout | | Not built. Of 33 ms of processor, a fifth zeroes fresh pages, and 4.5 ms sorts and checks on one thread. The most popular host has three times the work, and all wait for it |
| The client splits a call into steps | | Not built: each pays for its routing, its tail and its commit |
| **A sixteenth first, then three, then twelve (bc0df6c)** | 8 and 9 | Chosen |

The first guess was that the pump and the loop would need sends that arrive during a run. They do not: each instalment is a run of its own
with its own tag, on one timetable. The newest reports to the coordinator for all, with its load scaled up to a whole step. A token of another
instalment is only counted, so that rows land in the same places. Instalments overlap in time, so they divide the room for sums.

A dispatch's [two routing steps](first-row.md) still come first. Only routing in the frames would remove them.

A large layout runs off the agent's thread, and the host leaves its call out of its status until
then. Otherwise the root's go-ahead would let the others flood a popular host that is not ready.
With 2^24 tokens the thread was still held for 0.3 s, by unmapping the ranks' buffers. That moved
to another thread too, and the longest hold is now 6 ms, where it was 20 s.

## Paths

A pair's frames first took its paths in turn. In a small step that left a rack's uplinks 3% apart, which is within the coordinator's
tolerance, so nothing put it right. Medians of eight simulated steps on 32 hosts in four racks, with 64 tokens a rank:

| A frame takes | Ratio | |
|---|---|---|
| Its pair's next path | 1.168 | |
| The path with least of this host's load | 1.141 | Dropped: it overrules the plan, and the receiver cannot tell the load |
| The same, in three passes | 1.150 | |
| **The path furthest below its planned share (158e070)** | 1.136 | |

What remains there is 3% for the routing's all-gather, 2% for the commit, and up to 4% for the rule. The bound counts a token once as
it leaves an old rack, and the rule sends it to three racks. A third stage would win that back, in the steps where that rack is unpopular.

## A combine that oscillated

The simulator can run tokens since 155a207. At real size and speed, a combine on four racks either took 1.04 to 1.12 or collapsed to 1.3, with
drops and healthy ports rated at half their speed. A popular relay's inbound and outbound ports took turns at being full.

One sum could lose its place in line again and again, between a closed port and a closed uplink. That held up its lap, and then the credit
freed several laps of seven children at once. Median (worst) of six steps, on 32 hosts:

| Change | Ratio |
|---|---|
| None | 1.25 (1.26) |
| Laps of a half; of a quarter of the size | 1.11 (1.43); 1.21 (1.42) |
| Children send 0.5%; 2% of a step early | 1.14 (1.30); 1.29 (1.44) |
| The coordinator believes no fall above 40%, as a diagnosis | 1.09 (1.33) |
| Credit goes to the front of the line | 1.18 (1.34) |
| A lap does not wait for the sends that use no room | 1.11 (1.34) |
| A send keeps its place, and credit goes to the front | 1.16 (1.33) |
| **A send that others wait for keeps its place (88c5f4b)** | 1.06 (1.12); on three more seeds 1.04 to 1.05 (1.16) |

The last row also had the new estimates of links. Before them, the same rule for all sends gave 1.06 (1.12) too. On 256 hosts it took
two racks from 1.23 to 1.06, with those estimates, but four racks still took 1.25.

### A popular host's share

Size was the wrong guess. 256 hosts are four copies of 64, and the slowest sets the time. On 64, a step that fills the old rack's uplinks took 1.30,
and the others 1.05 to 1.07. The plan is for hosts of equal popularity, and each host's windows and turns were its share of that plan. A relay with
twice the load therefore fell behind on a full link. In a dispatch that is harmless. In a combine its ring fills, its children wait, and each credit
then frees a lap from all of them at once. That overfills its port, losses shrink its windows further, and the port is rated at half its speed.

| That step, on 64 hosts | Ratio | Drops | |
|---|---|---|---|
| As it was | 1.30 | 18,968 | |
| Four times the room for sums | 1.12 | 114 | A diagnosis: the room is the user's limit |
| A share of each link that follows the host's own bytes across it | 1.098 | 102 | All senders to a popular host would then open their windows on its port |
| **All of a host's shares grow with its bytes over the plan's** | 1.098 | 205 | One number for each step, and never below 1 |

Five steps on 256 hosts then took 1.044 (worst 1.098). Dispatches did not change: 1.075 to 1.089 before and 1.074 to 1.100 after, on two racks of
64 hosts with a slow uplink. A group's first step, on new connections, can still fall into bursts if a popular host's ports are its limit.

## Few tokens

A dispatch of one token a rank took 1.43 ms, where plain all-to-alls took 1.35. Half of the groups relayed, to save bytes that took less time
than a relay's wake-up. Mean milliseconds on 64 simulated hosts in groups of 8, with a second stage priced at so many messages:

| Tokens a rank | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| Always relayed | | 1.60 | 1.83 | 2.08 | 2.29 | 2.7 |
| Never relayed | 1.34 | 1.43 | 1.67 | 1.77 | 2.10 | 3.0, with outliers of 20 |
| **20, where it was 4** | 1.34 | 1.43 | 1.67 | 1.98 | 2.29 | |

At 8 and 16 tokens it still relays too soon, probably since a stream is then a frame or two and the stages hardly overlap. A higher price would hide that.

With 64 tokens most steps took 26 ms, for a bound of 2. There were drops, so incast was the first guess, but a slower pace removed them and not the
delay. Most hosts had under 16 MiB to send, took the step for brief, and told the root nothing. A popular host had more, and waited for a go-ahead
until the others' timers asked. Hosts now tell the root whenever any host could have that much, and the step takes 3.4 ms, against plain's 7.4.
Telling it of every step with tokens would have cost the smallest ones a message from each host.

## Sizing a run

On 256 agents, at 7bc955a, two racks took 2.36 times the bound, where the simulator gives 1.09. The first guess was that some groups had
the direct rule, but every simulated solve chose relays. The second was a lack of cores, since the groups without an old rack go 2.5 times as fast,
and the cases were slowed for that. It was not the main cause. On 128 hosts with the same load on each core, 5e19d0b took 1.54, and 89961b9 took 1.085.
The new estimates of links (bda4d9f) came between the two, among other changes, and no run has isolated them.

The rung at slowdown 10 first had four racks. With two hosts in each there is only 1.4 times to gain, so it now has two racks.

## Sums

For 64 ranks on two racks, with results from a normal distribution in bfloat16, the relative error is
0.17% with `wide`, 0.21% with a rounded sum for each host, and 0.23% with one for each rack as well.

A combine's waiting sums can be ten times a relay's buffer. Credit for each frame could deadlock: a
frame of a thin stream spans the whole step, and pins its slots. Laps that all hosts agree on cannot,
as each waits only for earlier ones. Choosing their number for the worst case would give 1,400 laps of
three rows a frame at full size; from a sample of the routing it is about 200. With a buffer of only
16 x k tokens, laps are so short that credit's frames cost more than relaying saves.

A rank's weighted sum by expert took 230 to 320 ms in numpy. One pass in C, which hosts use for
their own sums too, has the same bits and is bound by memory.

## The order of sums, and the limits on domains

Integer sums are exact, and wrap. 16-bit floats are summed in float32, and rounded to their own type
wherever a sum travels: as it leaves a rank that has weighted it or summed several experts, and as it
leaves a host. A host adds its ranks' terms in rank order, and then other hosts' sums in the order of
the job's hosts.

**The rule.** A schedule divides the job's hosts into *domains*. A token goes straight to each of its
destinations in its own domain. In any other domain it goes to one of its destinations, picked by a
hash, which copies it to the rest. A combine runs the same tree backwards. A fallback has one host in
each domain.

**Domains** come from the links, never from names: hosts that reach each other cheaply go together. A division must beat one copy a
host by 5%, also while the other hosts on its switches are busy. Hosts that must not relay, or whose buffer holds under 16 x k tokens,
stay alone. The verifier checks that every token reaches each destination once, for any routing.

**The bound** counts each token once for each set of nodes that it must leave or enter. `plan` gives it for equally popular experts,
and `explain` and `bench` for a step's own routing.

1. An all-gather tells how many tokens each rank has for each host. It carries a small call's routing too. A larger call's routing
   takes a further all-to-all.
2. Each agent applies the rule to its own host's tokens, and starts sending before it has laid out all of them.
3. In a combine, sums wait in at most `relay_buffer_bytes`, so a larger call runs in parts. Each call deals its tokens to them anew, so
   [no routing crowds one](bugs/crowded-combine.md).

## PyTorch

Autograd functions around a Python handle could not be traced, so the calls became operators. A
handle must then be a tensor. Its bytes would do, but their length differs between a forward pass
and its recomputation, which checkpointing refuses. So a tensor of one number names it, and owns it.

Results are copied out of shared memory, because PyTorch cannot resize storage that it did not
allocate. Swapping the storage's pointer swaps that restriction too. Rows by expert are gathered in the same pass.
