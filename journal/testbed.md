# The stand-in cluster

## The problem

The product's number is a step's time over the physical bound, and there are no accelerators to
measure it on. The stand-in has to impose rates, queues and latencies that owe nothing to our agents,
let Gloo and MPI run on the same links, and hold 256 hosts on one machine without root.

## Options

| Option | Verdict |
|---|---|
| Token buckets inside the agents | Not built. The agents would be judging themselves, queues could never overflow, and no other program could be compared |
| A user-space relay for each link | Not built. It copies every byte at every hop and ends TCP at each relay |
| Containers or virtual machines | Not built. They need a daemon or root, and add nothing to a bare network namespace |
| **A namespace for each node, `tbf` on veth pairs** | 256 hosts and 36 switches are built in about 4 s. TCP gets 1.000 of a link's rate less headers |

## Choices inside it

**Replies retrace their route.** The plan was to bind each source to the reverse route's address. That
fails for detours: the classes are trees towards a last switch, and the reverse of a detour is seldom in
any tree towards the first. Replies on some other path would make a healthy route look dead when a link
that it does not use is cut. So the missing reverses are packed first-fit into extra trees. At 256 hosts a
leaf has 12 classes for data and 60 to 68 in all. The price is table size and a fixed 256 slots a block;
counting the classes exactly would make every agent build every tree before it could number one route.

**Ranks are children of `launch`; only the service is in a pid namespace.** With everything inside one,
clean-up is perfect, but a rank's pid would mean another process outside, and its files, limits and
signals would have to be carried across. Agents, controllers and etcd sit under an init that ends when
the supervisor's pipe closes. `launch` and the supervisor each kill the ranks' process groups if the
other dies. One gap remains: if both get SIGKILL together, the ranks die but their own children do not.

**Root skips the user namespace.** Inside one, root loses access to files of other users, such as the
checkout of whoever ran `sudo`.

**A cut rewrites the next hop's MAC address.** Setting an interface down tells the sender, and so does a
queue of length zero. Frames for a wrong address are shaped, sent and then discarded on arrival.

**A host's port queues 1,000 frames, a switch's 1 MiB.** That is Linux's
default. With 1 MiB on the port, a library that sends
everything at once would lose packets inside its own host, which no real one does, and our lead over it
would be flattered.

**Agents are forks of the supervisor.** They start without importing anything. They also inherit its
pages: an idle agent shows 72 MB resident against about 50 MB for its own imports, but only 11 MB
proportionally.

## A wrong guess

The first calibration test took the median rate over parts of a long TCP transfer, and once read 1.12
of the link's rate. The link was right. Slow start had overflowed the queue, and after a loss bytes reach
the reader in lumps. The test now caps the window.

## Stock TCP

The testbed used to set Reno, no tail-loss probes and no slow start after idling for every program. No real
cluster has those unless an operator sets them, so they could hide a fault of the agent's. They are gone, and a
test compares a host's TCP settings with a fresh namespace's. Peers still need what the agent sets on its sockets:

| Option | Verdict |
|---|---|
| Sysctls, only while a peer runs | An unshaped run has no namespace, and would change the machine |
| `congctl` on the plain addresses' routes | The same, and it misses the peers that use route addresses |
| **A preloaded `socket()` that sets the options** | One list serves Gloo, Open MPI and the socket senders, shaped or not |

## What the shapers cost

Eight paced flows of 256 KiB writes, on busy cores, in core-s a GB of the sending and receiving threads: 0.80 to
0.90 on the loopback, and 1.14 to 1.34 through four shapers. In the profile the hops are about a fifth of the
time; copies, zeroing fresh pages and waking threads are most of the rest, and exist on any network.

| Idea | Verdict |
|---|---|
| No early socket look-up in switches | Kept. It saves one cache miss a hop; too little to measure here |
| Larger buckets, so that `tbf` never splits a burst of segments | Rejected. At the fast rungs nothing is split already. At the slow ones each link would get more bytes free after a pause, which flatters short steps |
| Bursts over 64 KiB (`gso_ipv4_max_size`), or `tcp_min_tso_segs` | Rejected: settings that an operator would have to change |
| No shaper where a link cannot be the bottleneck | Rejected: it would remove a queue |

## One host at real speed

Larchmont's step moves 256 GiB, which no one machine can carry, yet one agent's cost in it matters most. A
stand-in that speaks the protocol for 255 hosts would have to follow every change to it, and could cheat. So the
stand-in is 255 real agents, and the matrix keeps only one host's row and column. That host does exactly its part;
`max_gbps` gives it the pace of the whole step. The call has counts, which costs it a little more than an even one.

## What it needs and models

It needs Linux 5.3, root or unprivileged user namespaces, iproute2, util-linux, and the modules `veth`, `sch_tbf`, `nf_tables`,
`nft_compat`, `xt_NFQUEUE` and `nfnetlink_queue`. `up` names what is missing. `--unshaped` then runs every host on the
loopback: results are exact, but timings say nothing about the topology, and only kills, pauses and restarts can be injected.

Several can run at once, each with up to 4,096 hosts and switches. They add nothing to the machine's network, and leave
nothing running when they stop, crash or lose their folder.

| Part | Behaviour |
|---|---|
| Rate | A token bucket on each direction, which counts headers: TCP gets 99.3% of it. It lets 2 ms through at once, but at least two frames and at most 128 KiB |
| Queues | Drop-tail: `--queue-bytes` on a switch's link, 1,000 frames on a host's port |
| Latency | Each packet waits once for its whole route's latency, and [longer on a busy machine](earlier-figures.md#the-testbed). If no path exceeds 0.25 ms, nothing waits |
| Order | At fast rates a flow's packets now and then pass each other |
| Routes | As in [networks.md](../docs/networks.md) |
| Probes | Answered within Linux's default limits |
| Plain addresses | One a host, for other programs. Their flows are hashed over the paths of fewest hops |
| Inside a host | The loopback is limited to the sum of its ranks' links |
| Management | A separate, unshaped star joins agents and controllers |
| Processors | Shared; a controller has its own session, so it does not wait behind every agent |
| TCP | The kernel's defaults |

| Variable | Value |
|---|---|
| `TIMEWEAVE_DIR`, `_HOST`, `_JOB`, `_LAUNCH`, `_RANKS`, `_SIZE` | What `timeweave.connect()` reads. The folder is [granted](../docs/operations.md#security) to this launch. Only a launch that its program names, as with `connect(launch=...)`, is open to others of the same job |
| `TIMEWEAVE_RANK_BYTES_PER_S` | The rate to which the client holds its shared memory |
| `TIMEWEAVE_ADDRESS`, `TIMEWEAVE_ADDRESSES` | The plain address of this host, and of each host of the launch |
| `RANK`, `WORLD_SIZE`, `LOCAL_RANK`, `LOCAL_WORLD_SIZE` | As under torchrun; they count processes |
| `MASTER_ADDR`, `MASTER_PORT`, `GLOO_SOCKET_IFNAME` | PyTorch meets on the management network, and Gloo sends on the shaped links |
| `OMP_NUM_THREADS` | 1, unless it is set |

Commands such as `status` reach the controllers through Unix sockets in `--dir`, across any partition.
A killed or paused host's kernel keeps running: it still answers TCP and forwards plain packets.

An agent or controller that crashes stays down. Choose a slowdown that leaves cores to spare, or links look slow.
`timeweave topology apply` rewires a running testbed, and keeps old links for steps that still use them.
