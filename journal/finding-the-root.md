# Finding a way to the root

## The problem

A member that gets no answer must find another path to its root within 20 s, and nobody can tell it what
is dead. The long simulated run showed steps failing after one harmless cut or one dead relay (seeds
109458 and 115842), with statuses arriving and no answer getting back.

## Options

| Search | Never answered in 19 s | p99, s |
|---|---|---|
| Avoid the cables of the last three tries; choose the ways out and back separately (86e0dee) | 20 | 13.7 |
| **Double the price of every cable and relay on each failed try; come back the same way** | 0 | 4.2 |
| Ask on several paths at once | not built | |

The figures are from 3,020 idle simulated groups on 151 random graphs, each with up to two dead cables or
relays, and half with 10% loss: the time until every member had an answer. The worst with the second
search was 17 s.

Three tries of memory went round in circles where a dead relay had several cables, and separate ways
doubled the chance that a try crossed the fault. A late answer also vouched for whichever path was being
tried by then, so an answer now names its question.

Asking on several paths would be faster still, but silence usually means a starved root, and that would
multiply its load just then.

## Knocking past a dead relay

A member that hears nothing knocks at its root, to learn whether the agent has stopped. Knocks took the
shortest path. In seed 8404 of the check of the promises, two neighbours on a torus were killed together,
and two hosts whose one shortest path crossed the other victim heard nothing for 12.5 s. That was only when
the victims were restarted; left alone, it would have taken 23 s. Their groups reformed without them. We had
seen such waits of 12 s before, and had reported them without finding the cause.

Avoiding only the relays that are known to have stopped would not get past a frozen one. So each knock avoids
the relays of the knocks before it, and the answer goes back the way that the knock came. Where no relay is
on the path nothing changes, so a starved root does no more work than before.
