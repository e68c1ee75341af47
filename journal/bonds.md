# Bonds, and ports that share a subnet

Two ways of cabling a server with two ports each took twice the bound, and `why` blamed busy processors for both.

## A bond

A hash puts each connection on one of a bond's cables, at the sender's bond and again at the receiver's. A host with seven peers has seven
connections. They fall five to two, or worse, on some host, and stay so. The coordinator then rates that port slow, and paces the step to it.

The case: 8 hosts on one switch, each with a bond of two 10 Mb/s cables, and an all-to-all of 2 MiB, so 8 frames for each pair. Each figure is the
median ratio of steps 20 to 29 of `bench`, on three cores that other runs shared. One cable of 20 Mb/s gives 1.05. Hashes differ from run to run by about 0.02.

| Design | Ratio | Runs |
|---|---|---|
| One connection a path | 1.76 | 1 |
| Four connections, with equal shares | 1.47 | 1 |
| The same, and the coordinator takes the bond for a bundle, as in all rows below | 1.58 | 1 |
| Each frame also avoids the connection with most in flight | 1.32 | 1 |
| Shares by weights that follow each connection's delay | 1.16 | 1 |
| The same with three times the gain; with eight connections; with frames of half the size | 1.20; 1.21; 1.14 | 1 each |
| Weights, and a frame also avoids what is in flight or was lately late | 1.15 to 1.20 | 8 |
| Weights, with turns that begin afresh at each step | 1.12, 1.14 | 2 |
| **The same, ignoring differences of under two frames** | **1.11, 1.13** | 2 |

The guess was that choosing the emptiest connection for each frame would win, as it does among routes. But a connection carries two frames a step
here, so all that it knows is stale. What is steady is the hash, and weights remember that across steps. Their first version still dithered by a
frame a pair, since unused credit carried over, which is 7% of a cable. Starting each step's turns from zero makes the deal a function of the weights.

Taking the bond for a bundle gains nothing by itself. With weights it lets queues stand long enough to learn from: without it, steps 10 to 19 took 1.33 and not 1.17.

Not built: testing which two connections share no cable, by sending on both at once. It would be exact, but at real rates one thread cannot fill even one cable.

As shipped, it gave 1.12 to 1.14 in three runs, and 1.16 to 1.19 over the first ten steps. Twelve hosts on two tiers that hash gave 1.12 and 1.18. A bond of
four cables is worse: 1.19 on one switch, with eight connections, and 1.45 on two tiers, where only four have traced ports.

### A bond that the topology does not state

`survey` finds it, since one flow gets only half of the port's rate. Without a survey, the only sign is a port that the coordinator finds slow.

| When every port is taken for a bond | Median of steps 25 to 33 |
|---|---|
| Never | 2.05 |
| Once two hosts' ports are slow | 1.15, 1.16, 1.76. One bad port slows the pace so much that no other shows |
| **Once one is** | 1.11, 1.13, 1.14, 1.16, 1.46 |

The slow run is not explained. Most likely a port stayed rated slow, and a slow pace makes no queue to learn from. On two tiers, the guess reached 1.17 only after 20 steps. There,
busy processors also set it off on healthy ports in 4 runs of 9, and each new connection needs probes. So it is made only where no route has to be traced.

## Two ports in one subnet

The guess was that binding each socket to its interface would do. By the kernel's rules it cannot, so it was not built: with a strict `rp_filter`, the second port drops all that it receives, ARP requests
too, and with a loose one either port may answer ARP, so replies miss a socket that is bound to the other. Only a routing rule for each address cures both directions.

So an agent asks `ip route get` where each port's address leaves. If that is another port, it adds the rule, when it has the privilege. The rule covers only
that address's traffic to its own subnet, and is what the manual already asked operators for. It is not removed at exit, since the next agent needs it too.

| Three hosts, two ports of 20 Mb/s each; one run each | Ratio |
|---|---|
| Before | 2.16 |
| Rules added by hand | 1.08 |
| By the agent, with a strict `rp_filter`; with a loose one | 1.08; 1.08 |
| An agent with no privilege, where `status`, `why` and `survey` name the cause | 2.34 |

## Four cables

A frame took 7% of the step on one cable, and a connection had one frame a step. A model of two hashed stages, with no TCP, gave 1.24 to 1.34 for every gain tried, as the testbed did.
With frames of 8 KiB it gave 1.12 on eight connections, 1.17 on four, and 1.12 on sixteen.

On the testbed such frames first made it worse, 1.59, since the gain was for each frame's time of delay, and so grew sixteenfold. It is now for each step, and needs no band.

| Medians of single runs, on busy cores | Before, 24 steps | Now, 14 steps | The second step, before and now |
|---|---|---|---|
| Four cables, one switch | 1.28 | 1.15 | 1.44, 1.17 |
| Four cables, two tiers | 1.41 | 1.22 | 1.54, 1.28 |
| Two cables, one switch; two tiers | | 1.15; 1.24 | |
| No bond, two tiers | | 1.16 | |

An unstated bond keeps frames of 32 KiB. In one run, with a band of 1.5% of the step, it took 2.1 until the guess was made, and 1.14 to 1.21 from the ninth step on.
