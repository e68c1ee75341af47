# The verifier

Every schedule is verified before it is used, so the verifier's time is part of every plan's. At 256
hosts `plan` has 3 s, and 64 chunks a shard make 4.2 million sends. Figures here are single runs on a
shared 32-core machine.

## One global sweep, or windows

Link rates, relay buffers and message cost are checked by sweeping sends in time order. The first
version (eb9c448) sorted all starts and all ends with NumPy and swept once. We guessed that the
sorts would take 40 ms each, with SIMD. They took 0.45 s, and the sweep missed the cache at every send.

| Verifying, seconds | sends | global sweep | windows, 8 threads |
|---|---|---|---|
| torus | 1.2 M | 0.27 | 0.11-0.15 |
| larchmont-worn-reduce, 64 chunks | 4.2 M | 1.19 | 0.25-0.27 |
| eightfold-worn-gather | 4.2 M | 2.94 | 0.28-0.33 |

Now time is cut into windows of about 65,000 sends. Each gathers the sends that touch it, radix-sorts
them and sweeps on its own thread. Most of the gain is from the threads: on one core the total is
still 1.1-1.6 s, spread over the scan, the gathers, the sort and the sweep. Windows of 32,000 and
131,000 sends did not differ beyond the noise.

Relay buffers need no sort of their own. A stay in a buffer always begins as some send starts and
ends as some send ends, so the delivery check marks those sends and the same sweep counts the bytes.

## Smaller choices

- Chunks tile their streams if the starts and the ends, laid on one line, are the same multiset. That
  is two sorts of plain numbers, and none when the chunks are already in order.
- The bound needs all-pairs distances twice. Bellman-Ford over 64 sources at once vectorises and
  takes 20 ms at 2,048 hosts, so the verifier needs no SciPy. We did not time Dijkstra.
- A send that neither delivers nor feeds another is refused. It moves no wrong byte, but it
  would leave a chunk in a relay that no later send takes out.

## Why we believe it

A twin replays sends byte by byte in exact fractions. The two must agree on random schedules and
random damage, with windows as small as one send. Each named kind of damage is also applied to a
schedule that sits exactly on every limit, and must be refused with the right message.
