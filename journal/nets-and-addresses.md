# Nets have holders, and addresses belong to hosts

**Problem.** A *net* is the pump's record of one fabric's paths and links. In 0.7.0 a new rate, a new host or any agent's new port made a new fabric, and a sweep freed the old net
once its sender had no step open in Python. That missed steps that the C had begun, so agents crashed and jobs failed with no fault. Addresses were renewed only for a group's members,
and only in the newest fabric. Testers, which are models, showed eight such bugs. The shaped testbeds had hidden half of them, since they always have an address base.

**Decision.**

1. A step ends on the net and the slice that began it. The C's open step is handed to Python with both (`BegunStep`).
2. Open steps and leases are counted as holders (`protocol/send/holders.py`). A net is retired when its fabric is replaced or forgotten, and is closed when the last holder lets go.
   Its sender's timers end with it. The C refuses to free a net that a run still has.
3. Shapes and finishing steps hold nothing. A retired net teaches no shape, and its shapes are dropped before any lease, so neither can reach it.
4. A new address replaces no fabric. It goes into every fabric in use, and into the paths that the pump already has, so an open step follows its relay.
5. A heartbeat's answer has a hash of all addresses. An agent that has a group fetches them when that changes.
6. A group finds its members in the newest fabric that has them, which is kept for as long as the group lasts.

## Options

| Option | Why not |
|---|---|
| Take all leases back at each change of rates too | It only narrows the race, and the adopted run still has the wrong net's path numbers |
| Let Python's collector free a net | Senders have cycles, so a net would be freed late and on any thread. An idle group's shapes would keep one for ever |
| Count shapes as holders | The same leak: nothing reviews the shapes of an idle group |
| Make a new fabric for each new address, as before | An open step keeps its old lanes, so the restart of its only relay fails it. Every host would also forget its bad links at each restart of any agent |
| Ask the controllers only when a relay is silent | They may be down just then, and a relay that started late has never been tried |
| Let idle agents fetch addresses too | While 2,000 agents start, each would fetch all 2,000 addresses at every heartbeat |
| Disbelieve an earlier incarnation for a fixed time after a restore | A guess. The leader now says which agents it has heard itself |

## Checks

`tests/simulation/test_changes.py` makes 1,000 changes of rates, hosts and ports under short calls, for even calls, calls with counts and a tree. Each host has the real `Directory` and no address base.
No call fails, and one net is left. It was run once on a build with AddressSanitizer and UBSan, which found nothing. On real processes a job went through 875 applies, where 0.7.0 failed after 96 and 360.

Reading for the same mistake found four more. A group that was getting ready went on connecting paths of a closed net. A new sender forgot the drained links until the next table.
The prices of bad links were kept across a change of wiring, whose links have other numbers. And a step looked its fabric up by name, after that could have been forgotten.
