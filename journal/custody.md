# Who keeps the last copy

`client/elastic/recovery.py`, `client/elastic/shards.py`, `client/elastic/runs.py` and `control/groups/membership/state_holders.py` state the rules. They replace three decisions of 0.5.0, in [state](state.md) and [spares](spares.md):
that a process which missed a generation holds nothing, that later images are dropped when a job goes back, and that each `run` is a launch.

## Numbers

A number is now the generation that *committed* a step, and the step. Before, it was the generation that was given the state, so a step that was made again had the number of its first try,
and the only safe course was to drop whatever might be stale. Now nothing need be dropped until a commit shows that it is held twice.

An old whole state must not pass for the job's. So ranks also report the *floor*, and the record keeps it. A state below the floor is treated as one more checkpoint:
it is used only if the program has `restore`, and so accepts going back.

## Where to wait

| Option | Outcome |
|---|---|
| Form the generation, and let its ranks wait once they find a part missing | Not built. Spares would have filled every place, leaving none for the holder |
| Admit a holder as an extra member, only to hand over | Not built. It would also let a job of one host move to its spare, but every rule of places and quorums assumes that members are ranks |
| The reform waits, and gives a holder its place back | Chosen |

The wait is `rejoin_timeout_s`, not 20 s, since a pause of a minute should cost only time. The price: if both holders of a shard lose power, which looks like a pause,
the job loads its checkpoint after 300 s and not after 23 s. Deaths that are seen cost no wait.

## Between runs

| Option | Outcome |
|---|---|
| Keep the group open | Not built. A program of many launches would keep them all, with their names |
| Close it, and ask for the next generation as a member | Chosen |

A spare cannot know whether a further run follows. Members therefore keep a connection to their agents, which report them as resting. I first let spares wait for as long as any member rests.
That breaks the promise that a late rank is told of the end within 30 s, for any program that lives on after its only run. So the first rest has a limit of 20 s.

A replacement can join only through the call that has the present run's code, so its earlier calls must return. Giving them the job's present state was the other way,
but `steps=state.step + N` would then differ from the members'.

## Costs

Four ranks and a spare on an unshaped testbed with four cores, 32 MiB of state for each rank, and steps of one barrier. Each figure is the median of three alternating runs, beside other load.

| State | Step in 0.5.0, and now | A rank's memory | From a kill to the next step |
|---|---|---|---|
| Replicated | 1.3 ms; 7.1 ms | 80 MiB; 112 MiB | 0.53 s; 0.46 s |
| Sharded, with copies | 40 ms; 37 ms | 207 MiB; 208 MiB | 0.47 s; 0.44 s |

The added time and memory are the copy that undoes a step. Shards that need no copies now keep two images too, which was not measured.
