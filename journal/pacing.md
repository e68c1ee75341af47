# Pacing: a timetable that the root stretches

## The problem

A verified timetable is exact for planned counts, nominal rates and one job. Steps have other counts,
slow links and neighbours, hosts share no clock, and Python is late by milliseconds. Early experiments
gave 1.02 for a plain timetable, 1.6 for it on a busy machine, and 1.04 to 1.83 for kernel pacing.

## What we chose

One number, the stretch, serves changing counts, slow links and shared links. Each host reports the
bytes that it puts on its near half of each path, which is its ports and its rack's links. The root
adds them, divides by the rate that the job has on each link, and stretches the timetable until the
busiest link just keeps up. That is exact, and a host's report is about 160 bytes.

| rejected | why |
|---|---|
| host totals and a gravity model | wrong for anything but column skew |
| each host's whole load vector | 800 KB into the root at 256 hosts, 64 ms of its port |
| windows alone, clocked by acknowledgements | any imbalance moves the whole window into one link's queue |
| finding rivals from queueing delay | cannot tell a rival from a broken link |

Frames leave a little early (3% of the step, at most 320 KiB of queue), so the busiest link never idles
while a sender is descheduled. Hosts start before the root has checked the calls, for up to 0.25 s.

## What we got wrong

- **We let hosts run only 80 ms ahead of the root's word.** That word queues behind the first frames
  and took 60 to 140 ms, so timetables stalled. With 250 ms, 256 hosts went from 1.059 to 1.046.
- **A late starter stayed late.** One agent that was scheduled 150 ms after the rest ended the step
  150 ms late. The root now says when most hosts began, and the others catch up.
- **We blamed the agents for a slow all-gather, and it was the plan.** The quarter cluster took 1.49
  to 1.76. Its plan was at 1.0015 but widened every lane until a link was full, so fast hosts took 64
  MiB in 2.7 s of a 6.7 s step. Frame logs showed round trips of 0.7 s by the first second.

  | change | median ratio |
  |---|---|
  | none (1c1f26a) | 1.49 to 1.76 |
  | less lead, 2.5% slack | 1.49 |
  | and no repair at all | 1.35 |
  | and lanes trimmed to 1.2 times each host's need | 1.05 |

- **Jobs that start together each took the whole spine** until the others' claims arrived: 1.29 times
  the bound for their share. A root now starts as if every recently busy rival were busy, and speeds
  up after 0.15 s: 0.99 for the median job.
- **Shares that add up to the whole link never drain a queue.** The jobs with the shortest steps stayed
  at 1.3 to 1.9. Filling contested links to 94% brought the worst job to 1.10.
