# A job waited for a dead holder whose host had rebooted

Found by a tester, a model that had written none of the code. It was new since 0.5.0.

**How it showed.** A host that had come in as a spare lost power, and the other holder of a shard was killed. Both returned, and the job went on waiting for the dead process.

**Cause.** The controllers matched a new process to the old one by the rank that the old one held. But a new process asks under the id that it was launched with.
The same match could also take a new process for a paused neighbour on its host that held its number. In a simulation, the job then went back to its checkpoint while that holder lived.

**Fix.** Every request of `run` says what its process was launched as, and the record keeps that for members and strays. These now match by it: the wait for a last copy, the wait for a silent member between runs,
the list of idle processes, their last words, and the connections of ranks that have no agent. Where two idle processes of a host claim one rank, the one that has held it keeps it.

**Not chosen.** To take a new agent as proof of the death: ranks outlive their agent.

**Open.** If nothing starts that host's ranks again, [the job still waits](rebooted-host-without-ranks.md).

**Cost.** An id for each rank in a request of `run`, and two in the record for each rank that has moved. Earlier records open with none.

**Test.** `tests/client/simulation/test_returned_hosts.py` has both cases.
