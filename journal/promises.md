# Checking the promises

## The problem

Tests written beside the code share its blind spots. This check was written from the contract and
the manual, by someone who had not read the protocol, the client or the controller. Real ranks write
down what they sent and got while a seeded driver breaks the testbed, and a separate program that
imports nothing of the system judges the record.

```sh
python -m tests.promises run out/a --hosts 16 --faults 100 --seed 1 --jobs 2 --torch
python -m tests.promises check out/a
```

[Checking `run`](checking-run.md) says how this changed when `run` replaced the admission of ranks by hand.

## What is promised, and how it is checked

The checks are functions in `tests/promises/safety.py` and `liveness.py`.

| Promise | Check |
|---|---|
| A result is byte-exact, with changing counts too | `exact`: each block's hash at the receiver equals that at the sender, on fresh random data |
| Each contribution is counted once | `exact`: a linear fingerprint of the sum equals the sum of the contributions' fingerprints, in int64, float32 and float16 |
| A version fixes the bits of a float sum | `same_bits`: half of a float input is the same in every call, and must round alike |
| So are all-reduce, broadcast and calls in flight, which run in order | `exact`, with up to 8 calls in flight |
| A barrier returns only once every rank has called it | `waits_for_all`, for every kind of call |
| A buffer that is both input and output keeps the input until the call counts | `buffers` and `exact`, before and after `reform()` |
| A retry never pairs with another rank's next step | `exact`: calls are matched by each rank's own count, not by the system's step number |
| `OutcomeUnknown` leaves an exact output | `exact` |
| Success anywhere means that every receiver has its result | `complete_everywhere`; a step that only `reform()` counts is held to it too |
| All ranks of a step run one version, with one fallback label | `same_version`, while a publisher reshapes and rolls back the running jobs |
| Inputs are untouched; a failed output has every bit set; a woken agent writes nothing | `buffers`, on ordinary, strided and shared arrays, some of over 2 MiB; every buffer is hashed again before it is reused |
| An error breaks the group until `reform()` | `broken_until_reform`: every error is followed by a barrier, which must raise, and no call behind it may return |
| One next generation, with agreed members and last step | `reform_agrees` |
| A minority never goes on, and a healthy rank is never left out | `no_minority_goes_on`, `healthy_ranks_stay` |
| A step counts for all or for none; `counted` and `rejoined` are right | `reform_settles`, which also demands step numbers with no gap or repeat |
| Failure within 30 s of a needed host dying, freezing or being cut off | `reported_in_time`; a rank's own pause is not counted |
| The error names the culprit | `culprit_named`, for ranks on healthy hosts |
| No hang | `no_hang`: no call, connect or reform blocks for 60 s (30 to arrive and 30 to run) |
| Slow links, pauses and partitions under 15 s, dead links and relays with a way round, and controller faults fail nothing; jobs step with all controllers down | `harmless_faults_complete` |
| Survivors go on within 10 s | `survivors_go_on`, up to their first committed step |
| Restarted and woken hosts join again; a controller returns with any disk | `everyone_rejoins`, `nothing_crashes` |
| An acknowledged schedule survives, and every answer is current | `schedules_survive`: read back whole during and after the faults, and no job goes back |
| A majority of the controllers keeps answering | `controllers_answer` |
| No schedule is unverified | `schedules_verified`: acknowledged ones, and versions named in receipts, are fetched and verified |
| A fallback is labelled in every receipt | `fallbacks_labelled`: receipts agree with the controllers' list |
| An accepted request survives a controller's death | `requests_survive`: bursts of submits that do not wait all end with their schedules |
| A call of a new size needs no controller | `harmless_faults_complete`: only a generation's first four calls may need one |
| A message arrives whole, once, and in the order of its tag | `messages_exact`, with `--messages` |
| A message whose send returned reaches a receive, or `reform()` | `messages_kept` |
| A group inside one host keeps all of these when one rank is late, pauses or dies, and its error names that rank | the checks above and `rank_named`, with `--local` |
| Hosts outside the job copy and sum exactly, and their loss fails nothing | the checks above, with `--gateways` |
| Ranks that lack a group's state enter only if asked for; launches never mix | `newcomers_expected`, `launches_stay_apart`, with `--restarts` and `--launches` |
| The 30 s run from the first fault; a pause of 14.5 s is harmless; just over half can go on | the checks above, with `--directed` |
| The same on PyTorch, and with jobs that share links or small relay buffers | `--torch`, `--jobs`, `--torus --relay-buffer-bytes` |
| The same for experts, sibling groups, hashing switches and five controllers | `--experts`, `--siblings`, `--ecmp`, `--controllers 5` |

`run_is_whole` fails a record whose driver or publisher stopped early.

These promises need inputs or faults that this driver does not make, so other tests carry them:

| Promise | Where |
|---|---|
| Mismatched calls, late ranks, Ctrl-C, odd buffers, dtypes and sizes; a trickle is ended | `tests/client` |
| Subgroups, several ranks in a process, other ops, `reproducible`, `min_size`, an agent frozen alone | `tests/client` |
| Corrupt frames, reset connections, relay buffers | `tests/simulation` |
| Full disks, power loss | `tests/storage`, `benchmarks/acknowledged.py` |
| Overload, `drain`, `topology apply`, collection, authentication | `tests/control` |

## Choices

**Digests, not a shared generator.** If the checker recomputed the data, it would share code with the
ranks and redo every step's work. With a digest of each block it needs neither. A hash cannot check a
sum, so reductions use integers and a fingerprint that is linear modulo 2^64.

**Episodes, not a steady stream of faults.** Under a steady stream some host is always down, so any
failure has an excuse and the timing promises can hardly be broken. Here up to five faults overlap,
then all are undone, and every rank must step again before the next. A fault excuses a failure only
if the whole group has not finished a step since. Many faults are held until the survivors have gone
on, so that healing never does the system's work for it.

**Brief generations.** Steps overlap and frames share packets only when calls are small and queued.
Most faults land in a generation's first second, so small calls mixed in later would seldom meet one.
One generation in three therefore makes only those. The others mix them with larger calls.

Small clusters plan so quickly that the usual bursts seldom force a fallback (one step in 5,600);
`--burst 150` does. Short faults last up to 4 s, and `--brief-s 14` takes them near the promised 15 s.
Neither is the default, so that a seed keeps its meaning.

Every seed's first 16 episodes are of the same kinds, and about 20 faults reach only the first 7.
`--skip` lets a short run start further on.

A seed fixes the faults, their order and their gaps, but not the machine's timing.

## What it found

1. **A step counted that one receiver never got** (once in the first 550 faults). The root's host
   was cut off after sending its part of an all-to-all, and before it had its own result. Every
   survivor held its result, so `reform()` counted the step, in case the root had committed it. Now a
   root's ranks return only after another host has seen the commit, and with the root alone absent,
   only a commit that was seen counts. With the root and another host absent the doubt remains,
   since removing it costs every step a round trip. `docs/guarantees.md` states that case. The check
   still flags it, so a long run may report it: an exception for it (dcade36) was taken out again,
   because it made the check less strict.
2. **Survivors took 24 to 26 s to go on** (four times) when all the root's ports were cut while it
   still reached the controllers. It was admitted again, and failed a second step. Now the largest
   side of a split goes on at the first reform, and the same seeds pass.

One alarm was the driver's. It took a step as proof of recovery by one rank's call, and stopped
waiting, while the checker goes by the first call, which came 14 ms before the heal. The driver now
goes by the first call too.

Not a broken promise, but far from the aim of 5 s: on a torus, a killed host took up to 24 s to be
reported. Only a neighbour could see it refuse a connection, and when the root was the one killed, or
the word had to pass a second dead host, the others waited out the silence. Flooding the news to every
member was the alternative, but it is all-pairs traffic at the worst moment, and a neighbour outside the
job does not know the members. Now a knock goes from relay to relay, and whichever is refused answers
the asker. On a 36-host torus the longest wait after 4 kills fell to 2.7 s.

The wider workload's first full run, 504 faults on 658c48e, had 5 violations in two steps: `reform()` counted
a step that a lost host lacked. [The commit now waits for witnesses](reform.md#which-step-counts), and the
same seeds had none.

## A second reader

Someone who had written neither the system nor this check listed the promises again, and added the
float sums, the hashing of buffers before reuse, `same_bits`, `no_minority_goes_on`, `healthy_ranks_stay`,
`controllers_answer` and `run_is_whole`. Every seed kept its faults and its calls, and gained the float ones.
They found two more faults:

1. **A larger reduce-scatter needed a controller** (seeds 7304 and 7307). With all three down, a float16
   all-reduce failed after 28 s. It now [runs in passes](reduce-scatter-buffers.md#a-larger-call-with-no-controller).
   Both seeds met the case again, and passed.
2. **A reform left out three healthy ranks** (seed 8404). Two neighbours on a torus, each a job's root, were
   killed together. Every knock from a host behind one of them stopped at that dead relay, so its error came
   only when the driver restarted them, after 12.6 s. Knocks now go round the relays of earlier ones, and in
   the same episode every rank had its error in 2.5 s.

| Hosts | Commit | Faults | Steps | Violations | Longest wait for an error | After a kill | Longest to go on |
|---|---|---|---|---|---|---|---|
| 16 to 64 | efd220d | 506 | 10,660 | **3** | 23.5 s | 12.6 s | 7.5 s |
| 256 | efd220d | 21 | 42 | 0 | 20.2 s | 0.9 s | 9.0 s |
| 16 to 64 | c9a7517 | 506 | 10,531 | 0 | 23.5 s | 2.5 s | 9.1 s |
| 256 | c9a7517 | 21 | 36 | 0 | 20.6 s | 1.8 s | 6.6 s |

Each half of the next table ran side by side on one machine with 30 to 32 cores, as
`python -m tests.promises run DIR --faults 50 --seed SEED OPTIONS`. T is `--torus --relay-buffer-bytes 262144`.
Then `--hosts 256 --faults 20 --seed 8406` ran alone.

| Seed | Options | Seed | Options |
|---|---|---|---|
| 201 | `--hosts 16` | 8401 | `--hosts 16 --skip 16 --torch` |
| 202 | `--hosts 16 --jobs 2 --torch` | 8402 | `--hosts 16 --skip 16 --jobs 2` |
| 203 | `--hosts 16 T --jobs 2` | 8403 | `--hosts 32 --skip 16 --jobs 2 --torch` |
| 204 | `--hosts 36 --torus` | 8404 | `--hosts 36 T --skip 16 --jobs 2` |
| 205 | `--hosts 64 --jobs 2 --torch` | 8405 | `--hosts 64 --skip 16` |

These runs are thin in three places. Their pauses are under 4 s or held to the end, only 4 steps on c9a7517 ran a
fallback, and a group that has lost ranks makes three calls before it reforms again. On earlier commits, runs with
`--brief-s` of 10 to 14.5 and with `--burst` of 60 to 150 (193 steps on fallbacks) found nothing but the first fault
above. Going on has little margin on a torus: the 9.1 s, against a limit of 10, was in seed 8404's double kill.

## After the rewrite

Someone who had written none of the new data path, agreement, client or controllers checked them again, and added
`--directed`, `--messages`, `--siblings`, `--ecmp` and `--controllers`. The random deck alone found nothing in the
system. Long simulations and the aimed deck did:

| Found by | Fault | Now |
|---|---|---|
| Story 6650 | A hang: a root that missed the last confirmations waited until some member called again | Members answer it |
| Stories 1726 and 5222 | A frozen rank that was then killed restarted its subgroups' clock: up to 42 s | It counts from the freeze |
| Histories 9851 and 26539 | A member sent every question by an untried, dead way, and was called late | It asks first, and doubts after |
| Seed 27 | Ranks that waited to resume were not told which host was lost. Naming the absent ranks was tried first, and missed an abort | A failed rank's error is passed on |
| Seeds 31 to 34 | With nearly half of a torus lost, the survivors tried its dead relays one by one | Ways to the root prefer survivors. The four runs went from 28 violations to 2. Frames still search one by one |

A root that is paused or loses messages while the first fault is found, and is then lost itself, can still leave a member
with the later date. Keeping the earlier one would fail two harmless pauses that follow each other.

The checker was wrong once: it took a barrier with an unknown outcome, which a killed rank had never called and which did
not count, for a wrong output (seed 205).

These were the runs, with T as above.

| Seed | Faults | Options | Seed | Faults | Options |
|---|---|---|---|---|---|
| 202 | 45 | `--jobs 2 --torch` | 23 | 45 | `--siblings --controllers 5` |
| 203 | 45 | `T --jobs 2` | 24 | 40 | `--hosts 32 --ecmp --skip 16` |
| 204 | 40 | `--hosts 36 --torus` | 26 | 22 | `--directed --skip 8 --torch --messages` |
| 205 | 30 | `--hosts 64 --jobs 2 --torch` | 27 | 45 | `--ecmp --messages --siblings --restarts --controllers 5` |
| 8402 | 30 | `--skip 16 --jobs 2 --brief-s 14.5` | 28 | 20 | `--hosts 128` |
| 8404 | 45 | `--hosts 36 T --skip 16 --jobs 2` | 29 | 22 | `--slowdown 1 --directed --siblings` |
| 8405 | 30 | `--hosts 64 --skip 16` | 31 | 25 | `T --directed --skip 8` |
| 12 | 45 | `--hosts 32 --experts --skip 16` | 33 | 30 | `--hosts 36 T --directed` |
| 13 | 30 | `--restarts --launches --late-s 25 --burst 100` | 39 | 45 | `T --slowdown 20 --skip 16 --messages` |
| 15 | 45 | `--slowdown 4 --skip 16` | | | |

## After the new loop

| Found by | Fault | Now |
|---|---|---|
| Reading | A rank that took Python's lock just after its admission made its agent's restart look like a death | The agent withdraws or attaches in its place. Asking the controllers on a timer was tried for a first `connect()`, and came after the fault's date had spread |
| Reading | An interrupted `dispatch` counted, and its result was lost | `reform()` gives it |
| Seed 105 | An agent left after 8 s though its root had only paused | It waits up to 16 s, which leaves 6 s of the 22 for the next agent to start |

The checker was wrong twice. It did not know that a receive may raise `OutcomeUnknown`, nor that a rank which expects nothing
holds its result before the others call.

These were the runs.

| Seed | Faults | Options |
|---|---|---|
| 103 | 60 | `--restarts --experts --siblings --ecmp --controllers 5 --slowdown 100` |
| 104 | 25 | `--directed --torch --messages --slowdown 20` |
| 105 | 70 | `--restarts --launches --late-s 25 --burst 100 --torch --messages --slowdown 200` |
| 107 | 50 | `--hosts 32 --ecmp --skip 16 --slowdown 500` |
| 108 | 80 | `--experts --ecmp --controllers 5 --skip 16 --slowdown 200` |
| 109 | 60 | `--restarts --brief-s 14.5 --messages --siblings --slowdown 200` |
| 110 | 20 | `--hosts 64 --skip 16` |
| 112 | 40 | `--hosts 32 --restarts --ecmp --controllers 5 --experts --slowdown 500` |
| 33, on two commits | 30 | `--hosts 36 T --directed` |
| 39 | 45 | `T --slowdown 20 --skip 16 --messages` |
| 106 | 70 | `T --jobs 2 --skip 16 --slowdown 200` |
| 111 | 50 | `T --jobs 2 --restarts --slowdown 200` |

## Gateways, local groups and the edges

Someone who had written none of the system added gateways, groups inside one host, a timetable for separate machines, and `--edges`:
faults that end just as a verdict falls, or land inside a reform or a restart. The older decks and the first two additions found
nothing in about 700 faults. `--edges` found these in its first 320, and no wrong answer:

| Fault | Cause | Now |
|---|---|---|
| A reform left out a healthy rank (seed 322) | The root and the rank's gateway died together, so its error came 3.0 s after the others', and the controllers wait 2.5 s | Members pass on that a root is dead (0ebb10d) |
| An agent restarted during a pause of the root of over 16 s. Errors blamed it, and on a torus 7 healthy ranks were left out (seed 323) | It left without a word, and only some members noticed | Errors name the root (b322d5c), and [a reform waits for ranks in trouble](#ranks-that-nobody-can-tell) |
| Going on took 11.4 to 13.3 s when the leader died during a reform (seeds 320, 321, 325) | One agent asked the restarted controller for its slice, which held the request until its planner was ready | It refuses (2af742a) |

Later runs of the same seeds showed two more, once each, which are not mended. A root that was cut off for 21 s named all the other
hosts as silent. And just after a resumption that had waited 16 s for the controllers, a short call ran on the direct schedule and was
labelled a fallback, which `fallbacks_labelled` does not expect.

Two alarms were the check's own. Two pauses of 12 s that overlapped failed a step, but the manual counts them as one of 23 s. That
episode was cut to 14.5 s in all, and [later put back](bugs/changed-fault-tests.md). Another has two of 12 s that are 0.8 s apart. On separate machines a barrier seemed to
return 13 ms early, on clocks that differed by 28 ms. We set the clocks, and gave the check no tolerance.

On 256 machines, four of five hosts that had lost power came back just too late for one admitting reform. The next came 11 s after the
last one's return, as the timetable's next faults did, so `everyone_rejoins` flagged it. A reform that waits for absent ranks took 5 to 7.5 s
there, and going on has almost no margin.

`acknowledged` once said that three jobs had gone back. Its check had been started two seconds before its recorders ended, and the jobs
had gone forward. The same records, once whole, had no violation.

### The last runs

These ran at d33c37b, with T as above: 680 faults, no wrong answer, and five healthy ranks left out in seed 323.

| Seed | Faults | Options |
|---|---|---|
| 401 | 60 | `--restarts --experts --siblings --ecmp --controllers 5 --slowdown 200` |
| 402 | 45 | `--hosts 32 --ecmp --skip 16 --slowdown 500` |
| 403; 408 | 50 | `--gateways --slowdown 200`, with `--experts`; with `--messages` |
| 404 | 25 | `--directed --messages --slowdown 100` |
| 325 | 45 | `--edges --messages --controllers 5 --slowdown 200` |
| 406 | 55 | `--restarts --launches --late-s 25 --burst 100 --messages --slowdown 200` |
| 410 | 40 | `--hosts 64 --skip 16` |
| 411 | 55 | `--slowdown 10 --skip 16 --messages --siblings` |
| 412 | 30 | `--slowdown 4 --skip 16 --experts` |
| 421 | 45 | `--torch --messages --skip 16 --slowdown 1000` |
| 407 | 45 | `--hosts 36 T --skip 16` |
| 323 | 55 | `--edges T --slowdown 200` |
| 420 | 60 | `--hosts 8 --local --slowdown 100` |

### Ranks that nobody can tell

With the root paused, only the hosts that were connected to a dead agent hear of its death. The others wait for the root's 23 s, and
the reform has gone on by then. Agents now report the ranks whose call is held up by a fault, and a reform without the root waits for them.

Waiting for every such rank without end would hold a group for 23 s whenever an unblamed host is cut off. So the wait needs the root to be
missing, and ends after 7.5 s. A review found its price: with the root frozen, one host dead and a third cut off, the third is admitted, and
the group goes on for good after 22.5 s, not 3.4. From the controllers, that host looks just like a healthy one that was not told.

At 0b7f1f5, seed 323 ran twice with no violation. So did 532 to 534, 541, 542 and 544 to 546, with options like those above. Seeds 531
(`--edges --messages --controllers 5`) and 543 (as 406) each had one error that named the wrong host. Both came from a group that could not
resume after an agent's restart, since a rank had left it over another host's fault. The error named that rank and the agent, not the fault.

### Passing a fault on

While a group resumes, its root tells nobody anything, so a fault is known only to the ranks that saw it. The missing rule was that a rank
which leaves over a fault passes it on. Pausing the root and stopping one agent gave the same error every time. The records of the two seeds were
not kept, so every way of leaving was read for the same gap:

| The rank | Its peers heard | Now |
|---|---|---|
| Reforms, closes or aborts, with idle routes | "it has no more messages", or its own words | The group's failure follows them |
| Loses its agent with no verdict, and exits | That it had exited | It tells the controllers the agent's last words |
| Gives up on resuming, and exits before its thread has said why | The same | The exit waits for that, for up to 2 s |
| Quotes a long chain of errors | Its first 500 characters | Its middle goes, since the first cause comes last |

Waiting in `close()` instead would hold up a failing group's errors for each of its routes, whenever no controller answers.
At b1e3311, seeds 531 and 543 each ran once with no violation: 103 faults. A seed does not fix a real run's timing, so the named tests are the guard.

## After the changes to blame

A model that wrote none of the code checked fe57473 on virtual machines of 8 cores, two runs to each: `python -m tests.promises run DIR --seed SEED`, with seeds 9101 to 9109
and 9111 to 9119, on 16 to 64 hosts. There were 1,011 faults and 18,548 steps, with no wrong answer and no hang. It did not run PyTorch.

| Seed and options | Violation | Since |
|---|---|---|
| 9101 `--restarts --experts --siblings --ecmp --controllers 5 --slowdown 200`, and 9112 twice | The root was paused for over 16 s while an agent restarted, and the error named that agent | A later beat erased the agent's last words. They are now kept; a scripted agent shows it, and the seeds were not run again |
| 9102 `--edges --messages --controllers 5 --slowdown 200` | A root that was cut off for 22 s blamed all the others, and one healthy rank was left out for 3.6 s | Open. Its abort probably names no unreachable host, so the reform takes it for unreached |
| The same | Going on took 12.9 s after a host was killed and the leader was cut off | Open |

A sixth alarm was the checker's own: it took a generation's joins to be in the order of time. They are now sorted.

A step that had crawled for 19 s and then lost a member failed 40 s after it slowed, since only the root's silence counted at a step's limit. Now any host's does.
The window for that first opened 3 s before the limit, and failed a step that would have ended at 28.5 s; it now opens at 1.5 s. A loss in the last 7 s still
has its own clock, and was reported up to 49 s after the slowing. Only a hard end for every step at its limit would close that, and would fail steps that
are slow but finish. Two pauses of 10 to 14.5 s in one step failed it in 8 cases of 100, so the manual now counts them as one.

## On f5a62e1

A model that had written none of the code ran each seed once, on saturated cores. Two more runs used a recorder of its own, one with the manual's
admission loop and one with subgroups.

| Seed | Options of `python -m tests.promises run` |
|---|---|
| 89301 | `--hosts 8 --faults 90 --restarts --messages --siblings --controllers 5 --slowdown 1000` |
| 89302 | `--hosts 8 --faults 48 --edges --messages --slowdown 500` |
| 89304 | `--hosts 32 --faults 70 --skip 16 --ecmp --messages` |
| 89305 | `--hosts 8 --faults 36 --directed --messages --controllers 5 --slowdown 1000` |
| 89306 | `--hosts 16 --faults 70 --gateways --experts --torch` |
| 89308 | `--hosts 8 --faults 50 --torch --launches --burst 60 --slowdown 1000` |

In all there were 594 faults, 10,016 collectives, 29,694 messages and 1,949 publishes. No answer was wrong, nothing was lost, and the slowest error took 28.7 s.
Four lesser promises broke:

- 89302: [overlapping cuts failed a step](bugs/cut-root-overlaps-cut-member.md).
- 89304: an error said that a healthy rank had left, and did not name the killed host. Earlier runs had four like it. A message's route may lose the reason.
- 89305: an error named a root that was paused for 10 s, and not the host that was frozen for 28 s.
- In the admission loop, going on after two kills and a controller's fault took 10.3 s.

No run had over 32 hosts, a torus, a job inside one host or PyTorch's subgroups.

## On 67d6e63

A model that led the changes ran seeds 10311 to 10317 once each: 153 faults on 8 to 64 hosts. No answer was wrong, and the slowest error took 20.8 s.
In 10311 and 10312, four ranks in all found `counted` unknown. In the one record that was read, the likely cause is a refused start before a call that counts.
The recorder now reads that error's own `counted` there, as the manual says. Those seeds have not been run with that change.
On 91d8843, `--hosts 256 --faults 20 --seed 10301` had 21 faults and no violation.

## Calls in flight, priorities and spares

A model that had written none of the code found that the recorder made only blocking dispatches, in groups of one priority. So it could not have
met the skipped `apply` that f32b117a mends. With `--experts --in-flight`, a step under `run` has two small dispatches in flight, and then their combines.
With `--priorities`, a job's second group is launched above and below its first in turn. Nothing checks which of them goes first.

`--hosts 8 --faults 38 --seed 76 --processes --packing --slowdown 1000 --subgroups --messages` had failed `survivors_go_on` twice, with 11.3 and 12.8 s.
A survivor's agent was stopped in order 0.6 s after another host's death, and the driver held it back for 8.5 s. The check was wrong: the manual has a
reform wait 22 s for that agent, and `healthy_ranks_stay` forbids leaving it out. The clock now stands still while the driver holds it back, for at most 22 s,
and only if its host goes on with the others. Starting the clock again, or allowing 22 s outright, would have been less strict.
The same record passes this check now, and four doctored ones show that the allowance hides nothing more.

These ran once each on 8 hosts, all at once on four saturated cores. The first three ran at 6393c11a, and the last at 46cb6bd6 with the new options.
There were 128 faults and 6,189 steps, with no wrong answer and no hang. The slowest error took 23.5 s.

| Seed | Options | Violations |
|---|---|---|
| 55101 | `--faults 30 --processes --packing --subgroups --messages --slowdown 1000` | None |
| 55102 | `--faults 30 --skip 16 --spare --silence-s 2 --ecmp --slowdown 1000` | Going on took 18.5 s. As the spare took a frozen host's place, a healthy host was called silent |
| 55103 | `--faults 24 --restarts --experts --siblings --ecmp --slowdown 1000` | Going on took 10.5 and 10.7 s in two groups, after a kill, a cut link and an agent's restart of 4.4 s |
| 55104 | `--faults 36 --processes --experts --in-flight --priorities --silence-s 2 --slowdown 300` | None |

Both are open. The load may explain them, but that was not shown. A restart that the driver does not hold back gets no allowance, since its time is the system's own.
Seed 55102 also shows a gap: `harmless_faults_complete` sees only recorded calls, so it missed the false alarm inside `run`'s own handover.

At f4d44c31, on idle cores, we repeated the options of seeds 55101 to 55104, with 70 faults in all and a slowdown of 1,000. There was no violation, and going on took at most 4.3 s. These runs are shorter, so they do not clear the two findings above.
