# Paced steps in C

## The problem

The main job is an all-to-all with new counts that lasts 3 to 40 ms. With free processors the simulator gave 1.1 to 1.4 times its bound. With agents' time charged it gave 3.9 (`rails-3ms`), 5.8 (`dual-3ms`),
2.2 (`rails-10ms`) and 1.21 (`pods-40ms`). Such steps could not be [leased](leases.md), and the simulator's clients could not lease at all.

A trace of every callback showed where the time went, in a step whose bound is 3 ms:

| Where | Time | Why |
|---|---|---|
| A member, from the call to its first frame | 4.4 ms | 21,000 rows of tables, since frames had 60 KiB. Two thirds of that was already C |
| The root, for the go-ahead | 0.7 ms, and 35 us a host | It added up all hosts' loads, for a pace |
| The commit | 1.5 ms | Stopping the run, and Python's 12 to 90 us a message |
| A host in three groups | 5 ms more | Refused frames made the groups wary, so each message came five times |
| The coordinator's host | 5 to 16 ms | A round is one callback, and that host's own step waits for it |

So neither a lease nor fewer frames would do alone.

## Options that we measured first

These have free processors, so they show only what each costs on the wire. Figures are summed times over summed bounds.

| Change | `rails-3ms` | `dual-3ms` | `pods-40ms` | Taken |
|---|---|---|---|---|
| None | 1.34 | 1.13 | 1.12, on an earlier commit | |
| Frames of 240 KiB | 1.34 | 1.11 | 1.10 | Yes: 40 us of the slowest link, up to 1 MiB, while a chunk keeps eight |
| No pace from all hosts' counts | 1.38 | 1.13 | 1.08 | Yes, in C. It then needs no loads |
| 2 MiB before the go-ahead in place of 16, so that nothing is refused | | 1.29 | | No. The C resends what was refused |

## The design

- **`Called`** is a vote's first few fields. A member in C sends it in place of a status. A root in Python takes it for a call like its own if the tags are equal, so hosts in both modes share a step.
- **The C reads and writes plain orders.** That gives the go-ahead, the commit of a group that is too large for the shortcut, and the dropping of late copies, all at once.
  Orders with a table, a verdict or a label go to Python. The C says nothing of any step before its lease, since that step may have changed the version.
- **Whoever waits says its words again,** by four other ways, and the root answers a member that is behind. A question that has crossed its answer, by the kernel's time of arrival, is ignored.
- **Python has its turn just after a step has ended.** It counts the steps, renews routes and paces, and reports a sample of datagrams, so the coordinator still names slow links and still sees the job.
  If advice says that links are contested, paced steps stay in Python.

## Results

These are simulated, with `--connect --processor-factor 1`, as summed times over summed bounds. The commit before this work (288d392a^) and b2437785 took turns three times, on a shared Xeon virtual machine.
The first three cases were tuned to. The older simulator is a little kinder, since it charges nothing for packets.

| Case | Target | Before | After | After, from the fourth step on | Worst step after |
|---|---|---|---|---|---|
| `rails-3ms` | 1.35 | 3.76 to 3.94 | 1.71 to 1.91 | 1.71 to 1.95 | 2.1 to 4.7 |
| `dual-3ms` | 1.35 | 5.26 to 6.12 | 1.77 to 1.99 | 1.40 to 1.43 | 4.4 to 6.4 |
| `rails-10ms` | 1.12 | 2.15 to 2.20 | 1.33 to 1.35 | 1.23 to 1.25 | 2.1 to 2.4 |
| `pods-40ms` | 1.12 | 1.34 to 1.41 | 1.09 to 1.10 | 1.10 to 1.11 | 1.36 to 1.42 |

On a second machine (AMD EPYC) at 55bc3db5, three runs in turn gave 1.77 to 1.85, 1.98 to 2.37, 1.31 to 1.39 and 1.10. The later commits hold other changes too.

**The roofline** of this design for `rails-3ms` is about 1.65. The wire takes 1.34. The tables of 1,500 rows take 0.4 ms, the go-ahead 0.15 and the commit 0.3, of a bound of 2.9 ms.
Frames of 1 MiB in place of 480 KiB gave 1.62 for 1.77 in one run, and 2 MiB gave 1.58.

| Other cases, with skewed counts | Before | After |
|---|---|---|
| Simulated and charged, 128 hosts of 200 Gb/s, a bound of 19 ms; one run, not tuned to | 2.52 | 1.16 |
| The same with 48 hosts and 6.6 ms, in healthy steps | 2.3 to 4.8 | 1.3 to 1.4, and up to 2.0 in runs that began wary |
| Their commit with one of two spines dead; four runs | 10 to 25 ms in one charged run, and [20 to 140](several-ways.md) earlier | 4 to 12 ms uncharged, and 6 to 22 charged |
| Real bytes, 8 ECMP hosts of 0.8 Gb/s on 4 cores, a bound of 9.6 ms; three runs in turn | 1.44 to 1.70; worst 2.3 to 3.0 | 1.15 to 1.20; worst 1.7 to 2.2 |
| Real bytes, 24 hosts on 28 cores, a bound of 21 ms; three runs in turn, while other tenants took much processor time. They show no clear gain | 1.65, 3.08 and 2.91; worst 7.0 | 1.94, 2.87 and 1.93; worst 7.7 |
| Calls of 256 KiB that ran in C, on 8 ECMP hosts that share 2 cores; two runs | 77 and 80% | 99% |

## Wrong guesses, and what went wrong

- **Repeats swamped a root that was in Python.** One step in Python became three, of up to 14 times the bound. Python now drops a datagram that it has just had, and both ignore questions that crossed.
- **A step in Python caused the next.** It left a timer for 0.25 s later, which took back the step that was then open, which set the timer again. A lease now cancels the looks that would find nothing.
- **Copies cost more than the losses.** Full queues lose a word now and then, which made 48 hosts send five copies of everything: 1.6 to 1.9 times the bound, against 1.3. It now takes losses at over one host in eight. A slow step in Python can still set it off for 2 s.
- **Five ways were two.** A host with one port has a spare way through a relay, which the C cannot take. With half of all ways dead, half of its repeats were lost. It now has twelve ways, which take turns for each host.
- **Waits that double** left a member asking for a lost release 50 ms late. The first confirmation now starts them again.
- **The simulator charged its own Python** to the C, 25 us a datagram. It now charges the C's time, and 3 us for each message to or from a socket. It also left out the time that a callback had used before it let a call return.
- **We took the rank's Python for the cost of a call after a pause.** A rank of six lines, with no checks and no ledger, took 0.29 of Gloo's time in a row, against 0.45 to 0.52. After a pause of 3 ms it took 1.01, no better than
  the real one, though it did not spin. That is one run on a busy machine, but it points at wake-ups. So we built no lease in the rank. New counts now reuse one program, and take PyTorch's short way.

## Left to try

- **Leases while a version is coming.** Each new plan costs two to ten steps in Python, at three to six times the bound. They are most of what `dual-3ms` and `rails-10ms` still lose.
- **A thread of its own for the C,** or a coordinator's round in parts. The round still holds up one step in about 25 by a few milliseconds.
- **Loads in the C's votes,** for `why`, and for the metrics of links and lost time.
- **A go-ahead for each pair.** A peer's first frame proves that it has called, so the root need not be asked.
- **Sharing links between jobs in C,** from the shares that advice last gave.
- **Steps of tokens,** and static routes.
- **The lease in the rank,** for calls in a row. Every way into a group would first have to enter the open call in the ledger, since a signal's handler can run between any two lines.
