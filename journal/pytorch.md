# The PyTorch backend

**One connection for each process group.** `Group.subgroup` is cheaper, since it needs no controller,
but it needs a Timeweave parent and ascending ranks. Connecting each process group by itself, under a
random name from PyTorch's store, also serves a Timeweave group in a Gloo job, hosts in any order, and
torchrun's restarts, with one code path.

**The default timeout.** PyTorch hands a backend 30 minutes unless the user says otherwise. Taken as
the time that a rank may be late, that would turn a stuck rank into a hang. The backend uses 30 s unless
a timeout was really given, which it tells by the identity of PyTorch's default object.

**Futures settle on a thread of their own.** DDP's PowerSGD hook waits for a second collective inside
the first one's callback. On the group's thread that could never end.

**Lists are packed.** A step costs a round of agreement whatever its size (a barrier took 45 ms on
`examples/small` at slowdown 1000), so a list or coalesced call is copied into one buffer for each
dtype, instead of taking a step for each tensor.
