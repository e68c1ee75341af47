# The slowest steps of `small-sites`

## The problem

With real bytes, one run of `small-sites` had a first step of 3.30 times the bound, where one of 0.4.0 had 2.41. Its worst later step took 2.21. **Nothing here was kept.**

## The first step

I could not reproduce a difference. In turn on four cores at a slowdown of 2,000, first steps took 3.60, 3.86, 3.31, 3.48, and those of 0.4.0 took 4.25, 3.18, 3.93, 4.26.
Those cores were full, so a difference on idle ones is not ruled out.

A trace shows two waits, which both releases have. Each rank's first call moves its buffers to huge pages, which takes 0.2 s of processor time, and the rank starts its second group's call only after its first.
Then each of the 12 groups waits for a plan, in one queue with 12 direct schedules that no step waits for. The last group began 3.8 s after the first, where the bound was about 2.5 s.

Making the huge pages in `empty()` was not built. It would mostly move that time out of the step, and would commit memory that a program may never touch.

## The steps after the cut

One of two fibres is cut, and a connection needs both of its directions, so three connections in four are dead. In simulated traces, most of the worst steps end with a few frames that wait for 2 to 5 s:

- One fan in ten has all eight strands dead, and redraws them only about once a second.
- A resend moves to other ports, where a new fan begins with one or three strands.
- The bundle stays rated at 0.67 to 0.76 for a step, for a true 0.5. Its queue overflows meanwhile, which probably loses handshakes too.

These ran on a shortened timeline: a cut in step 3, healing in step 7, and a flap in step 9. Figures are of steps 2 to 10.

| Simulated, on four seeds | Mean | Worst step of each |
|---|---|---|
| As it is | 1.60 | 1.80, 2.86, 2.73, 1.91 |
| A resend takes no relay until its peer has been silent for 3 s. I had wrongly guessed that they did | 1.60 | 2.08, 2.15, 2.73, 1.91 |
| It keeps its ports for that long | 1.60 | 2.35, 2.47, 2.50, 1.80 |
| A far fan that is in doubt dials all eight strands at once | 1.50 | 1.65, 1.95, 1.94, 2.10 |
| That, and a bundle may halve at once, in both directions | 1.53 | 1.81, 2.38, 2.06, 2.01 |

Dialling all strands looked best, but real bytes did not confirm it. On four nearly full cores at a slowdown of 2,500, its worst steps took 2.14 and 3.04, against 2.23, 2.62 and 2.11.
It deserves a trial on idle cores. All four are switches in commit d35198a9.
