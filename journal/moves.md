# Moving a job, and finding a launch by its id

## The problem

The manual said that a second submit "reshapes the job", but a running job stayed where it was. Only a drain moved ranks, and that binds all jobs and needs the administrator.
A spare from another allocation had to know the job's name, the launch's size and a free rank id. With the launch's id alone it formed a launch of its own.

## `job move`

A sick host's move already was a stored order for one launch, so the command only checks a request and stores such orders. Three things differed for a person's order:

| What went wrong with the orders as they were | Change |
|---|---|
| A host that has been left becomes a spare. Of two hosts that leave together, the second's ranks would go to the first, which is in the same rack | Hosts of overlapping orders take no ranks from each other. Later they are the last spares |
| Hosts move one at a time, and an order lapsed after 120 s | A person's order stands for an hour |
| A launch kept 64 moves | It keeps all of the last hour's |

The command reads where ranks are from the launch's record and not from the order, since a leader may be lost between the two writes.

## A launch's id

| Option | Verdict |
|---|---|
| Each rank looks the id up over HTTP before it joins | A handshake for each of 16,384 ranks, at every start. Not built |
| Leave the job's name out of a group's name | Stored records and every message name it. Not built |
| **The leader refers a first request to the running launch with that id** | Chosen. A launch that starts pays one look at the running launches, for all of its ranks |

The leader stores the new spare's rank ids before it answers, so two allocations or two leaders never give the same ones.

## Left to try

- Cancel an order, and name the spare that is to be used.
- Move many hosts in one reform, where the state's copies allow it.

## A spare that comes before its launch

At first a spare showed the id in `TIMEWEAVE_LAUNCH_ID`, and the leader told it from a replacement by its size. That guess could lose data. A process with an id that nobody has used is a new launch,
so a spare that came too early ran the program by itself, and could overwrite the job's checkpoints. The job's own ranks then became its spares, in silence.

| Option | Verdict |
|---|---|
| An addition must have fewer ranks than the launch | Tried. The job's ranks raised an error, but the early spare still ran alone |
| `launches` prints the id in a form that can only join | Not built. A script that chose the id never reads `launches`, and would pass the plain one |
| **The spare says what it is, with `TIMEWEAVE_SPARE_OF`** | Chosen |

Such a process asks only for a place, in a request from which no group can form, and waits until its launch exists. Outside `run` and `Job` it raises.
The plain id with another size is now refused, even when the launch is running and a spare would be harmless, so that nobody comes to rely on the way that is unsafe when early.
The limit on the number of added ranks went with the guess.

A `Job`'s workers meet in a launch of their own, and showed whatever id was in their environment. An added spare's differs from the first ranks', and so does a replacement's if the id was drawn.
The workers now show an id that their supervisors agree on.
