# Steps that fail though a way is left

## The problem

No random history gave a wrong answer, but about 1 in 20,000 failed a step after a harmless fault, and 1 in 1,500 where
gateways die. Links there run at 1 to 100 KB a second, and a tenth of the writes may be damaged. Tracing each link's
queue and each resend showed five causes.

| Cause | Seen | Rule now |
|---|---|---|
| Questions filled the link | Twelve hosts at 10 KB/s put twice the rate of the root's link on it, in statuses, pings and knocks. History 91066 | All of a group's repeated questions take a tenth of a way's rate, and less as its queue grows. The gap is 3 s at most |
| Frames were too long | Heartbeats waited behind several frames of 3 s each | A frame takes at most 1 s of the slowest link |
| Windows counted only payloads | 600 frames of a few bytes made a queue of 9 s. Gateway history 2097 | A frame counts as at least two headers |
| Too few tries | One try in 4 to 10 s: each waited for a timeout, for a window full of lost frames, or for a coordinator's round of 2 s. Histories 91085, 335941, 600399 | A silent peer is hailed with copies that wait for nothing. Repair looks four times a second |
| Blame fell on the live way | Each try through a dead relay also struck the sender's own port. Each new deal put waiting resends back on the dead path | A refusal clears the links before it. An old resend keeps its path |

## More tries

Sixty gateway histories of five workloads, each with a dead relay and a tenth of the writes damaged. The figure is the longest
that any peer acknowledged nothing; at 24 s the step fails. The rows add up.

| Design | Median | p90 | Over 12 s |
|---|---|---|---|
| Hails in pairs, once a round | 6.1 s | 17.8 s | 15 |
| Repair looks between slow rounds | 4.6 s | 13.5 s | 9 |
| Refusals clear links | 4.8 s | 17.1 s | 7 |
| Exploring hails avoid only what nothing has crossed, and whole relays | 4.5 s | 12.2 s | 6 |
| Headers count against windows | 4.7 s | 12.1 s | 6 |

The first design let one *resend* pass the windows twice a second (87389df).
It mended six histories, but a resend withdraws the try before it, and still waits for that one's timeout. A copy leaves it in flight.

We guessed that no resend should ever be dealt again. That cost the loop's scenarios up to 17%, since dealing relieves a
resend that waits at a full link. So only those older than 3 s stay.

Hails first went down direct paths too. Behind a port at 3 to 7% of its rate they filled the queue, and 4 of 30 steps finished
where 14 had. With none there, a starved connection could fail a step over 30 s after it slowed, as it could before. A few late
ones, on other connections, ended that in 80 runs.

## A root that dies with its relays

Each member found a dead root by its own knocks. One whose relay had died too took 3 s longer, and the reform went on without it
after 2.5 s. A longer grace would slow every reform. Now a member that knows tells 2 log n others, by two ways each.

Later, every failure left had connections that kept breaking, and hails were lost with the queue before them. They now have
their own connection at each relay. Of 4,000 gateway histories 7 had failed, six of them with a peer unheard; then 3, and none so.

## Slow steps that failed late

Forty steps behind a port at 3 to 7% of its rate, with a short queue. Each must finish, or fail within 30 s.

| Rule for a step that is near its limit | Finish | Fail late |
|---|---|---|
| It is spared after 2 s, not 5 | 30 | 5 |
| The same, and then has eight times its limit | 30 | 8 |
| No margin above 20 times its planned time (chosen; a trial with the eightfold limit) | 18 | 0 |

A step that is spared crawls for a minute or more, and some connection then starves. A slow step that is about to finish has no trouble
either, so a root that froze then restarted the 30 s. Members now give up at the step's limit if the root has been silent for 7 s.

## What is left

- A root whose link the plan fills still spends 40% of it on heartbeats and advice, with twelve hosts at 10 KB/s. It falls behind,
  and a step of 290 s fails after 350 to 530 s, with frames of 1, 0.5, 0.25 or 0.1 s alike. At 50 KB/s it ends.
- Where each write may break a connection, a break loses the whole queue behind it, so a step over five relays can pass its limit.
- A step that is spared can still starve a connection and fail late. No rule excludes it, and echoes take 30% of a slow link that is believed dead.
- A heartbeat that a paused relay held dates a trouble up to 4 s late. Story 19900 fails after 29.9 s, and took 30.2 s on one commit.

## A crash that was not the planted bug

A test of planted bugs crashed in Python's collector, and we took the planted bug for a writer to freed memory. AddressSanitizer
found nothing in the C. A handler had raised inside `Pump.dispatch`, so a traceback kept an iterator over a memoryview, and
CPython clears such a view first. The events are now copied.

## Damage beyond a relay

In history 335941, a chain of seven hosts damages a tenth of all writes. Relays drop such frames without a word, so each try waited four round trips or more, and a step came close to its limit.
Each row is 12 courses, which differ by a few bytes in each datagram. Both rules hold only on a host that has lately seen damage.

| Rule | History 335941 | Gateway history 1096 |
|---|---|---|
| Neither | 21 to 33 s; one failed | 3 of 18 failed |
| No back-off for the first six timeouts, within 10 s of damage | 17 to 32 s | |
| A relayed path that still answers gets its resends after half of the usual patience | 16 to 26 s | 3 of 18 failed |
| Both, within 30 s of damage (chosen) | 16 to 25 s | None failed |
| The same, on 12 courses that had no part in the choice | 16 to 26 s | One failed |

The budget of resends looked like the cause, but lifting it gained nothing by itself. History 1096 still has a step of about 30 s, so its test can fail after an unrelated change.
