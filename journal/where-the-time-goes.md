# Where the time goes

## The question

At full size, which phases of the main job take the time, and do the machines compute, send or wait in them?

One machine cannot answer that. The customer's step needs 512 GiB of buffers, and on 32 cores 768 agents already starve each other, so
the figures would show the lack of cores. The smallest cluster that can has 256 machines: one for each of the customer's servers, and one for each eight of a job of 2,048 servers.

## How it was measured

Release 0.6.0 (737945c3), before any speed work, ran `python -m benchmarks.phases` on 256 virtual machines of 2 cores and 8 GiB. One controller had 8 cores. Each case ran once.

- 192 machines had ports capped at 400 Mb/s, and 64 at 160 Mb/s, which is the customer's ratio at 1/500 of its rates. No spine was oversubscribed. The MTU was 60,000.
- Traffic crossed user-space tunnels on the same cores, and other tenants stole 1 to 48% of a machine's time. So these machines are slower and less even than real servers.
- Every step had new random bytes. No block was wrong.
- **The limit** is a slow port's bytes over its rate: 255/256 of a server's data at 160 Mb/s. It leaves out headers, which add about 1%.
- A phase's times count from the last machine's call. Each machine read its port's and processors' counters every 40 to 200 ms, and clocks agreed to some tens of milliseconds.
  All calls return together, at the commit, so a step's three times are when a machine *had its data*: 99.8% of the bytes that its port received in a long step, or the payload's size in a short one.

## The first table

| Phase | Limit, s | Half, s | 90%, s | Last, s | Returned, s | Over the limit | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| **256 servers, 2,048 ranks** | | | | | | | | |
| `connect` | About 0.002: two round trips | 0.09 | 0.11 | 0.13 | 0.13 | | Too short to sample | |
| The first call, an all-reduce of 8 bytes | About 0.002 | 1.52 | 1.53 | 1.55 | 1.55 | Hundreds | Idle 92%, ports empty | No tail. All waited, as we infer, for a schedule |
| First step, 1 GiB a server | 53.5 | 72.3 | 72.3 | 72.4 | 75.4 | **1.41** | Processors: user 5%, kernel 21%, stolen 4%, disk 0%, idle 69%. Nothing was sent for 8 s, and slow ports then took 30 s to fill | No tail of machines. The last 0.2% of the bytes and the commit took 3 s |
| Second step | 53.5 | 57.8 | 57.8 | 57.9 | 58.5 | **1.09** | User 6%, kernel 21%, stolen 6%, idle 67%. Slow ports sent 83 to 99% of their rate, and the agent used 0.10 cores | No tail: all are paced to the slow ports |
| First step, 2 MiB a server | 0.104 | 1.03 | 1.13 | 1.38 | 1.41 | **13.5** | Idle 84%, and ports at 5% of their rate | The root, whose Python used five times the mean |
| The typical one of the next 99 steps | 0.104 | 0.34 | 0.43 | 0.51 | 0.51 | **4.9** | Over all of them: user 7%, kernel 18%, stolen 4%, idle 72%. Ports sent 29 Mb/s | In 61 steps a machine with a slow port. Three of the five that were most often last had 28 to 39% stolen, where the median had 1% |
| The slowest 1% of those 100 | 0.104 | | | | 1.07 | **10.2** | | |
| **2,048 servers, 16,384 ranks:** eight agents on each machine | | | | | | | | |
| Agents get ready (each machine's first) | About 1 | 27.5 | 73.4 | 85.9 | | About 80 | They waited for the controller, which used about one of its 8 cores and answered "more are calling than it can serve" | They were turned away again and again, and tried anew |
| The first call, an all-reduce of 8 bytes | About 0.002 | | | | **Failed** twice after 29 s. A third try was stopped | | It waited for a schedule: two plans for the 2,048 hosts took 16.5 and 37.7 s | The second error called the root silent. The root had used 44 s of processor time, and the median agent 5 |
| Steps in 32 groups of 64 servers | 0.83 | | | | **Never began** | | Their schedules were ready within 9 s | |

A second run of 40 short steps, on agents that had already made them, had a median of 0.28 s and a worst step of 1.03 s. It was meant to lose a host, but ended just before the kill, so **recovery is not in this table**.

## What it says

The machines mostly wait, and there is hardly a tail. So the work is in how they coordinate, and not in giving each less to do.

1. **A job of 2,048 servers cannot make its first call.** A call of 8 bytes waits for a plan of all pairs, which is quadratic. A call that small should need no plan, and no connection between every two hosts.
2. **One controller admits about 24 agents a second** while the rest keep calling. Whether TLS or the 2,048-host topology in each answer costs most was not profiled.
3. **Short steps take five times their limit on idle processors and empty ports.** A pair has 8 KiB, so a step is 255 writes and 255 answers on each machine. `why` also called eleven healthy links slow, at 30 to 50%, which lowers the pace.
   How much is that, and how much the tunnels, was not separated. A blind sender on the same machines would tell.
4. **A first long step loses 17 s more than the second.** In its first 8 s the rank's process used 4.8 s of processor time, against 0.4 s in the second step, which points at the first touch of 2 GiB of pages. The slow rise after that is unexplained.
5. **A later long step is within a tenth of its limit,** with two thirds of the processors idle. There is little to gain there.
