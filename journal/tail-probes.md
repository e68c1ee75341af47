# TCP's tail probes on slow links

## The problem

With real bytes, `larchmont` took four to six steps to settle, in 0.4.0 too. Healthy uplinks were rated at 0.82 to 0.89, and each such report caused a replan. All 256 agents then fetched
slices and opened connections in mid-step, which made frames late and more links seem slow. The simulator showed none of this.

My first guesses were the gatherers and a lack of processor time. Steps were no better without gatherers, or with the links slowed 2,500 times. The kernel's counters gave the cause. On 64 hosts,
a step had about 450 tail probes and no drop, and the uplinks were then rated at 0.82.

Linux repeats a connection's last packet if nothing is acknowledged within twice its mean round trip. A connection here carries one frame a step, so its mean is the handshake's for several steps.
The loop keeps a full link's queue at several times that. The last packet is 18% of a frame of 32 KiB, and the repeats lengthen the queue that caused them.
At real speed a full queue lasts 0.2 ms, which is too short for this.

## The options

| Option | Verdict |
|---|---|
| Turn the probes off | There is only a setting for the whole host, and the testbed is meant to have [stock TCP](testbed.md#stock-tcp) |
| Keep queues under two round trips | Not built. That is two or three frames, which would leave the link idle |
| Choose the segment size so that a frame's last packet is tiny | Not built. It suits one size of frame, and no packed one |
| Send a prod after every frame | Not built. It costs two more packets a frame for good |
| **Send a prod after a frame that may be probed** | Chosen. TCP then repeats only the prod, which also reveals a tail that really is lost |

A frame may be probed if its path's full queue lasts over 15 ms, and it is either its connection's first or is expected to take 1.3 times TCP's mean. The rule is in `pump/native/sends.c`.

## What it gained

| 64 hosts whose old rack has two uplinks of 5 MB/s; one run each, on five cores | First step | Second | Lowest estimate | Packets into a host in the first step |
|---|---|---|---|---|
| Without prods, twice | 1.20; 1.19 | 1.14; 1.13 | 0.89; 0.81 | 426; 410 |
| With them | 1.09 | 1.07 | 1.00 | 516 |

On 256 hosts it was measured only together with [the mended `connect()`](first-steps.md#the-same-with-real-bytes). A first step there still has 22,000 to 26,000 repeats, and the fourth has under 25.
A link's estimate fell in one of three first steps, to 0.90, and the controllers were never told.
