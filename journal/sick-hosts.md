# Replacing sick hosts

## The problem

In 0.6.0 a dead host cost a job with spares about 2 s, and a slow one cost it half of its throughput for ever. On 16 hosts with two idle spares,
ports at 10% left 33% of the healthy throughput, and a starved agent, a late rank or 10% of loss left 43 to 63%. A drain by hand mended each in 2 s
with no failed step. So the cure existed, and nothing decided to use it.

The risk of deciding is churn. A hot expert also calls last, a busy machine also wakes its agent late, and a dead switch also loses a host's packets.

## The rule

Each host has an account in seconds, for each launch. It is charged what the job would have gained if the host had been like three quarters of
the others, and is forgiven a tenth of the time. The ranks move when the balance, without its one longest incident, would pay for a move. That is
the ski-rental rule on a cumulative sum: a 50% loss moves after about 9 s, a 15% loss after a minute, and a single pause or checkpoint never.

Four measurements feed it, since no one clock sees all four symptoms:

| Symptom | Who measures | Why not the root's timing alone |
|---|---|---|
| Late calls | The root, from votes | It is that |
| Slow ports | The root, by working out the schedule's time with that host's ports whole | Pacing makes all hosts end together, and a replanned step keeps to its plan |
| Lost packets | The host | A port at 10% loss was rated anywhere from dead to whole |
| Stalls | The host | A starved root makes everybody look late |

## Options that lost

| Option | Why not |
|---|---|
| Each host reports its time inside calls, and the one that waits least is late | It needs no root, but heartbeats cover different spans, and overlapped calls count twice. Not built |
| The gap between the last caller and the one before | Two equally slow hosts then cost nothing. Not built |
| Sum a host's lateness over its groups | Eight groups side by side count the same second eight times, so 1.5% would move a host. Each group has its own account |
| The mean lateness that `status` shows, times the rate of steps | Its samples favour long steps, so three calls a step counted three times. Steps that span a multiple of 0.197 s are now the samples, weighted by their chance |
| Samples from the steps that the C keeps for traces | Those are chosen by number, so a program with two calls shows almost only one. The C keeps 16 samples by time |
| A drain, for the move | It takes the host from all jobs, and for good. An order names one launch, and the host stays its spare |
| Storing the evidence | It changes every 3 s for every host. A new leader needs 9 s to gather it again, so only orders and faults are stored |

## Wrong guesses

**Late timers show a starved agent.** The first version counted a late wake as a stall, and excused it in proportion to the agent's work and its peers'
stalls. Ten hosts on one core beside two spinning processes then made eight moves in five minutes. Each took the coordinator, whose timers were late for
22 to 39% of the time while the others' hardly ever were, and each only passed the role on. The scheduler's own counts showed no difference at all: the
coordinator ran for 8% of the time and waited for 63%, and a member ran for 3% and waited for 33%. So the agent now reports its wait for a processor,
which is compared per second of work, apart from lateness that the scheduler cannot explain. The same job then moved nothing. A symptom that appears on
another host just after a move now also marks that move as futile, which would have ended that run's moves after one.

**Only a hot expert has more bytes.** `run` commits each step with an all-to-all in which rank 0 sends a byte to all. In a job with no other call with
counts, the root was three times as loaded as the rest, and so never sick. A broadcast is now no load on its root.

**A host's lost packets are its own.** When a spine died behind hashing switches, hosts lost 7 to 14% of their packets, unevenly, and one was moved
for it in each of two runs. Lost packets now count only while no link between switches is dead. I also asked for four times the usual share, and a host at 10% loss
was then not replaced in three runs of four on datagrams. The ratio may not have been the cause: once senders reacted less to such loss, the host was replaced
after 14 s with the same ratio. It is twice again, which gave 16 s.

**One host's counts show what a call needs.** The busiest host's own bytes explained little of an uneven step, since a rack's hosts share its uplinks.
A healthy job had 15% of its time unexplained. Votes now carry each host's bytes on its 16 busiest links, and the root adds them up. That halved it.

**A wait may grow without bound.** A simulated host that crashed 25 times was kept out for many minutes, and a test of recovery failed. The wait now ends after
60 s of heartbeats with no gap. A host that goes on freezing never gets that far, so the bound costs nothing.

**A mean over calls is a host's load.** Two or three tiny commits fell between heartbeats, so the mean varied by half, and a late rank probably passed for a hot
expert: it was replaced after 29 s, after 34 s, and twice not within 38 s. Calls now weigh as much as their bytes. One run then gave 18 s.

## A healthy job on busy cores

`bad_day --healthy-s` ran 8 hosts, 2 spares and 3 controllers on one core beside two spinning processes, with hot ranks that changed every minute.
Over TCP it moved no rank in 17 minutes. Over datagrams it moved none for 14 minutes. A whole test suite then joined it on that core, and it moved rank 0
twice for lateness (21% and 44%), and nothing more in the next 13 minutes. A root's agent waits longer for a crowded processor, and so holds up its own rank. That extra
wait now excuses lateness. No real run has followed that change, and none has lasted an hour. The hour in the tests draws its times from a model.

## A slow link that `why` did not name

A test of `why` failed now and then on a crowded machine, and did so again here: "no link known to be slow", though the controllers rated the link at
19% in the same run. `why` picks the step that overran most, which is the first that the fault struck. It took later steps' ratings only if that step already
had some, and the controllers' only if they knew its schedule. So the answer depended on whether the coordinator rated the link before the first slow
step ended, which a busy one does not. That step now takes the first rating in its unbroken run of slow steps. This cause was found by reading the code, and a
test of that order of events failed before the fix. The failing run's own steps were not kept.

## Slow ports, and evidence that was lost

Two runs of the bad day kept 99.58 and 98.32%. In the second, a host with ports at 10% was never left, which cost 1,098 s of the day. That run had no log. Runs of its seed on crowded cores showed three faults of the rule:

| Fault | Change |
|---|---|
| A host's two ports were rated 15 s apart, and one slow port of two costs little on paper | Its ports count as alike, if the step took as long as that predicts |
| Four hosts that sent to the slow one lost packets. With four spares, that could pass for "more hosts are as slow" | Lost packets do not count against leaving slow ports |
| Hot ranks' healthy ports were rated at 11%, and charged a third of the time, though steps took half of what that predicts | No more is charged than the step took beyond a whole one |

Accounts were also kept by generation, so each reform began them anew. That is the likely reason why the fault records moved only two of five late hosts in 25 s, though those records were not made again. A new group now takes over what hosts owe.
A move is taken to cost 1.5 s and not 2.5, since a late rank was left only after 16 to 20 s. It now takes 13 to 14.

Three more runs, one with the seed that had failed, kept 99.77, 99.88 and 99.95%, and left every sick host within 19 s. These changes were not measured apart. Flaps cost 0 to 0.14 s in those runs and about 0.6 s in the two before, with no change here that bears on them, and the larger cost would take 0.3 points off.

**That made four needless moves,** all for ports, each after 17 to 19% for about 25 s. That is the usual overrun of a step on crowded cores, put down to a wrong rating, and the lower cost of a move let it through.
A rating that the step belies now explains nothing below 1.6 times the plan. One run on two cores then left the slow host after 13.5 s, and no other. But a wrong rating that matched its steps still came to the threshold, so no rating explains the first 15% over the plan. No real run has followed that.

## Later runs on busy cores

With four spinning processes on the same core, `bad_day --healthy-s` moved no rank in 24 minutes before those changes. With all but the last three of them it moved none in 40 minutes, and no account came above 0.9 of the 1.5 s that a move needs.

These ran once each, on 16 hosts that shared one core, and no block was wrong:

| Fault | Throughput, of the healthy job's | What happened |
|---|---|---|
| A host is killed every 10 s | 97% | One failed step in seven kills. It was never chosen again |
| A fifth of one port's packets are damaged | 105% by TCP, 102% by datagrams | `status` named the port. By datagrams, a fifth of the damaged frames were put down to the host's other port |
| A host freezes for 26 s in every 34, with no spare | 47% | It was admitted at once the first time, and cost a second silence. A first freeze now brings a wait of half of the limit. On two cores that kept **78%**, with one failed step |

## Left to try

- Judge a hot rank by its time for each byte against its own past, so that a slow host under a hot expert is found.
- Probe an idle spare's ports before a move. A host that was slow now only rests, and is then tried again.
- Keep relays off a sick host that is outside the job, or in a job with no spare.
- Measure slow ports without the coordinator's ratings, which come late and can be wrong.
- Time the healthy job for longer in the bad day. Its noise hides small costs.
- Move a rack when its uplinks are slow and a spare rack exists.
- Learn a move's cost from the state's size before the first move. A large state's first move may come too soon.
