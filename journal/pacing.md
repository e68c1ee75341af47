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

## Many jobs at once

With 50 jobs on 256 hosts the median job ran at 1.07 of the bound for its share, and the worst at 2.33. We
guessed at the first timed step, or at claims that came late. The steps of every job showed otherwise. Only
the six with the shortest steps suffered, those with no host in an old rack, and their logs were full of
shunned links that were healthy. A frame is late after 5% of its own step, but waits in queues that longer
steps have made. Each false alarm moved frames, which made more queues. The first one came when a job
forgot a rival that had idled for 5 s, and started at the pace of a job alone.

Three changes went in together (562ffe4):

- A frame on contested links is late only after 0.35 s. In simulation a cut uplink then costs its step 2.08 s
  and not 2.01 s.
- A job expects the rivals that started with it lately, counted in its own starts and not in seconds.
- Claims say how hard each link is used, and jobs take up what others leave. Jobs with a host in an old
  rack use well under half of their shares of the fast uplinks.

Simulated, 13 jobs on 64 hosts; the worst job's ratio, and the links shunned:

| | before | after |
|---|---|---|
| first two joint steps | 1.65 and 1.09; 9 | 1.07 and 1.08; 0 |
| two more, after 10 s idle | 1.10 and 1.88; 16 | 1.08 and 1.08; 0 |
| one job's fourth step alone, over its bound alone | 1.26 | 1.07 |
| all start again, unforeseen | 1.71; 12 | 1.08; 0 |

With real bytes the worst of the 50 fell to 1.09 over 34 steps, and the six ran at 0.59 to 0.77.

Making a job pay back what it sent too early was not built: the link has the same work either way, so it
only changes where the job waits.

A job of 6 hosts alone takes 338 ms against a bound of 282, which counts no latency. Four flights of 10 ms
follow its last frame: the data, the report to the root, the commit, and the word that another host has
seen it. A ratio of 1.15 leaves 42 ms. The last flight is what keeps `reform()` exact, so it stays.
