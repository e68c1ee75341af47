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

**A host's port queues 1,000 frames, a switch's 1 MiB.** The delay stage removes the kernel's
back-pressure on sockets (see [delay.md](delay.md)). With 1 MiB on the port, a library that sends
everything at once would lose packets inside its own host, which no real one does, and our lead over it
would be flattered.

**Agents are forks of the supervisor.** They start without importing anything. They also inherit its
pages: an idle agent shows 72 MB resident against about 50 MB for its own imports, but only 11 MB
proportionally.

## A wrong guess

The first calibration test took the median rate over parts of a long TCP transfer, and once read 1.12
of the link's rate. The link was right. Slow start had overflowed the queue, and after a loss bytes reach
the reader in lumps. The test now caps the window.
