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
It tells a spare from a replacement by the size that the process names. That is a guess where an allocation has exactly the job's size, and the manual says so.

## Left to try

- A way to say that all of an allocation's ranks are spares.
- Cancel an order, and name the spare that is to be used.
- Move many hosts in one reform, where the state's copies allow it.

## A spare that comes before its launch

A process with an id that nobody has used is a new launch, so a spare that is added too early runs the program by itself. The job's own ranks then became its spares, in silence.
An addition must now have fewer ranks than the launch, so those ranks raise an error instead. The early spare still runs alone, because the controllers guess what an id means.
The design left is to require that fact: `launches` would print an id in a form that can only join, and only that form would add a spare of another size.
