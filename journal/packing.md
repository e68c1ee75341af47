# Packing frames of floats

The main job takes 1.04 times a bound that its scarce links set, so no schedule can gain much more. Fewer bytes can: a bfloat16 of a real tensor has
about 10.6 bits of entropy, since a few exponents make up nearly all of it. A host may have to pack several GB a second, so the codec's cost decides.

`pump/packing` is that codec, and `native/packing.h` has its format. A trial came first, and this keeps its idea of peeling exponents in levels of two bits.

## The options

The tensors are Pythia-160M's, which nothing was tuned to. Tuning used SmolLM2-135M and flan-t5-small. `benchmarks.real_tensors` captured them, and
`benchmarks.packing` measured frames of 64 KiB. A gain is plain bytes over packed bytes.

| Codec | bfloat16 activations | bfloat16 gradients | FP8 (E4M3) | float32 | Sums of 128 bfloat16 | Cost, activations | Cost, gradients |
|---|---|---|---|---|---|---|---|
| LZ4 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 0.18 | 0.17 to 0.20 |
| Zstandard, level 1 | 1.28 | 1.25 | 1.18 | 1.08 | 1.15 | 2.1 to 2.5 | 1.9 to 2.6 |
| Blosc2, bit shuffle and LZ4 | 1.27 | 1.27 | 1.07 | 1.11 | 1.18 | 1.0 to 1.1 | 0.8 to 0.9 |
| Blosc2, byte shuffle and Zstandard | 1.45 | 1.43 | 1.18 | 1.17 | 1.33 | 3.1 to 3.2 | 2.4 to 3.0 |
| ZipNN | 1.49 | 1.46 | 1.18 | 1.20 | 1.37 | 1.1 to 1.3 | 1.3 |
| **Ours, AVX-512** | **1.485** | **1.488** | **1.167** | **1.195** | **1.339** | **0.18 to 0.19** | **0.21** |
| Ours, AVX2 | the same | | | | | 0.32 to 0.43 | 0.30 to 0.37 |
| Ours, portable, on x86 | the same | | | | | 1.3 to 1.7 | 1.0 to 1.4 |

A cost is core-seconds to encode and decode a GB on a Zen 5, with a call from Python for each frame. Ours read and wrote memory, and the libraries had the cache. The range is of two runs,
each the best of three rounds, on a virtual machine whose other cores were all busy. The same code varied by up to half from minute to minute, so the costs need an idle machine's check.
The only library that gains as much costs six times as much, and that is the reason for a native module.

- With AVX-512, FP8 cost 0.19 to 0.23, float32 0.18, and sums 0.24 to 0.26. Noise is given up for 0.02, with the call.
- Each block of 64 KiB, or shorter frame, is planned from a sample, so small frames cost more. With AVX-512, one run gave 0.24 to 0.30 at 32 KiB, and 0.16 to 0.17 at 128 KiB.
- float16 gains 1.13 to 1.17, and E5M2 1.37 to 1.42.
- Sums of 2, 8, 32 and 128 terms gain 2.10, 1.74, 1.53 and 1.34. On flan-t5-small they gain 2.08, 1.71, 1.45 and only 1.27.
- The portable code has been compiled for Arm, but not run there. A NEON variant would need only the eight functions that `loops.h` lists.

## What each change gained

| Change from the trial | Effect by itself |
|---|---|
| One pass splits the planes, takes the noisy bits and peels the first level. The trial made a pass for each | FP8 cost 0.16 with AVX-512 and 0.32 with AVX2, where the trial had recorded 0.33 and 0.50. Those runs were on different days |
| The loops are written once, over eight functions that each variant defines | No variant has logic of its own that could differ |
| Levels are chosen by dynamic programming, and a sum's low bytes choose how many of their bits are noise | Sums of 8 terms rose from at most 1.61 to 1.73, and of 128 from at most 1.32 to 1.33, on a capture like the trial's |
| Each span of 256 elements has a scale, where the sample says that rows differ | bfloat16 gradients rose from 1.432 to 1.478 on SmolLM2, and from 1.394 to 1.489 on flan-t5-small. The cost rose by about a tenth |

Without scales, the codec cost 0.14 with AVX-512 and 0.20 with AVX2, at a quieter moment. Scales won, since a scarce link is worth more than a tenth of a small cost.
Commit b34efe9 has the codec without them. Spans of 64, 128 and 256 were estimated at 1.486, 1.494 and 1.499 on flan-t5-small.

What failed:

- **Judging noise by a histogram of exponents.** Rows whose scales differ by many powers of two look flat, and were sent plain. Now the test is whether neighbours' exponents are alike.
- **Prefetching in the pass that finds scales** gained nothing that could be measured.
- **Plain loops over bytes in the portable variant** cost 1.6. Shuffles, and a table of places, brought that to 0.85 under the same load.
- **`__builtin_cpu_supports`** finds nothing on a Zen 5 in a library that Zig 0.17 has compiled, as it does where a machine has no compiler. The pump's sums and copies used it too. `processor.h` now asks the processor.

Not tried: coding the low byte of a bfloat16. So a frame of zeros gains only 1.78.

## Payloads for `bench`

Normal values alone flatter a codec, so `bench/tensors.py` gives each row and each column a log-normal scale. A sample of a real tensor would have added megabytes to the wheel.

| Gain of the codec | bfloat16 | float32 | E4M3 |
|---|---|---|---|
| Activations: `bench`; Pythia | 1.476; 1.485 | 1.191; 1.195 | 1.171; 1.167 |
| Gradients: `bench`; Pythia | 1.481; 1.488 | 1.193; 1.196 | 1.190; 1.186 |

Sums of 2, 8, 32 and 128 of `bench`'s gradients gain 2.06, 1.72, 1.52 and 1.34, much as Pythia's do.

The random payload's sums are exact in any order, since its terms are small whole numbers. Realistic terms could be rounded to a grid that keeps them so, but their sums would end in more zeros than
real ones do, and would pack too well. So sums of realistic payloads are checked to within their worst rounding error instead. Those small whole numbers packed too, by 1.59 as a dispatch's rows and by 2.4 as sums of 8, which would have faked a gain.
Random exponents would not do, since a sum takes its largest term's. So all terms at one place share a random power of two.

## The design in the pump and the loop

`pump/native/codes.c` and `protocol/send/packing.py` hold it, and [the manual](../docs/packing.md) has the rules. A trial showed that the codec gains nothing until the loop
counts bytes on the wire. Each figure is the median over the payload's bound, on 64 hosts with real bytes:

| What knew of packing | Ratio | What went wrong |
|---|---|---|
| Nothing | 0.788, 1.013 | In the first run, links seemed 1.37 times as fast as they are, and the controllers were told so |
| Nothing but the answers, which gave plain lengths | 1.015 | The pace stayed that of plain bytes |
| The pump's windows and estimates | 1.009 | The same |
| The loop too | 0.722 | |

| Question | Choice | Instead of |
|---|---|---|
| Which kind of float is it? | A run tries all five on one frame in 512 | Passing the call's type down. Programs hand over FP8 and bfloat16 as integers, and a wrong kind costs only bytes |
| What does a window charge a frame that is not built yet? | Its length times the run's recent ratio, put right once it is built | Keeping the guess until the answer, which would let noise overfill a window by half |
| What does the coordinator hear? | Each host scales its load on scarce links, by one ratio as a sender and one as a receiver. Other links keep the plain size | A ratio for each link. A deal's bytes are taken off a load that another host told, so the two must be scaled alike, or a slow link keeps a load that is not there |
| What if the data turns to noise? | The pump slows its own timetable within about eight frames | Waiting for a round, in which a full link is offered 1.48 times its rate |
| How is a host known to be short of processor time? | By the time between a frame's arrival and its answer, which answers carry already | A new flag, or the kernel's figures for each thread |
| Should such a host always stop? | No: it compares three plain steps with three packed ones | Stopping. With eight agents on four cores, fewer packets saved about what the codec cost: medians of 85 to 94 ms packed, and 92 to 109 on noise |

- **The brake's margin.** On 16 simulated hosts at real speed, data turned to noise in mid-step with three seeds. With a margin of 3%, each run had a timeout of TCP, and the step took up to 1.107 of its
  packed bound. With 1% none had, and it took up to 1.063. Judging by four frames in place of eight gave 1.123. On 256 hosts, with the margin of 3%, a step of noise after steps of tensors took 1.042, against 1.030.
  But the margin was not the cause, and timeouts came back with other changes. The first advice after the turn still rested on other hosts' old loads, and it released the brake. Now the second
  does: six runs dropped no packet, where five had dropped 380 to 1,500. The step of the turn takes 1.06 to 1.09, where it took 1.02 to 1.13.
- **A wrong guess: that a link which carries under half of the busiest's bytes cannot limit a step.** That holds for an all-to-all, whose rates are steady. An all-gather's own shards fill the uplinks early.
  With those frames plain it gained 1.33 on 8 real hosts, and with all packed 1.46.
- **Faults.** On 64 simulated hosts, an old uplink fell to a quarter, healed, was cut and healed, at the same share of each step. Each cell is one run's step over its own bound, plain and then packed.

  | Speed | Healthy | Slows | Heals | Is cut | Heals |
  |---|---|---|---|---|---|
  | Real | 1.028, 1.030 | 1.009, 1.000 | 1.084, 1.089 | 0.990, 0.980 | 1.078, 1.064 |
  | Slowed 1,500 times | 1.047, 1.070 | 1.454, 1.261 | 1.061, 1.086 | 1.016, 1.032 | 1.299, 1.368 |

  A healthy step on slow links loses the same time either way, so that is a larger share of the shorter step.
- **Where latency sets the time, packing gains less:** 1.10 to 1.12 on `small-torus` and its all-gather at real speed, whose plain steps take over twice their bound.
- **Tests that time a slowed step must send noise.** The simulated jobs' floats packed, so a step that was meant to be slowed to 35 s no longer was.

## On 32 idle cores with AVX2

| Run | Result |
|---|---|
| The codec on `bench`'s bfloat16, core-seconds a GB | 0.31 for activations, and 0.38 for gradients |
| `one_agent member`, three runs of 15 steps | 1.45 to 1.65 core-seconds a GB, against 1.43 to 1.64 for 0.4.0 |
| The same with `--payload activations` | It does not keep up: 1.17, 1.19 and 1.91 of the faster pace, or 0.82, 0.83 and 1.33 of the payload's bound, at 2.1 to 2.3 core-seconds a GB. The machine's host was busy in the last. The scripted peers never slow down |
| `real_bytes larchmont`, slowed 1,500 times, FP8 | Median 0.91 of 8 steps, and 1.07 of the packed bound. The first two took 1.32 and 1.44 |
| `real_bytes reduce-64-bfloat16`, noise and then gradients | 1.02 and 0.97. The plain step already kept 23 cores busy |

## The main job, with real bytes

These are `real_bytes` cases with `--payload activations` or `gradients` on 32 cores, one run each. They needed [the mended first steps](first-steps.md#the-same-with-real-bytes).

| Case | Median over the payload's bound | Over the packed bound | First step, over the packed bound |
|---|---|---|---|
| `larchmont`, 7 steps | 0.731 | 1.077 | 1.17 |
| The same, slowed 1,500 times | 0.734 | 1.081 | 1.19 |
| `reduce-64-bfloat16`, slowed 600 times; noise took 1.028 | 0.643 | 1.007 | 1.07 |

The sums first took 1.0 to 1.9 of the payload's bound. I blamed the lack of processor time, and then that deep sums pack less than shallow ones. A log of each host's ratio showed one host at 0.96 among others at 0.65.
Frames that left in one write with a trial still had the old kind of float, and put it back if they packed at all. That host's links then set the pace. Now only the trial's frame sets the kind.
In a pump's test, the gain went from 1.11 to over 1.55. [Steps in which links change](healing.md) have their own entry.

A packed frame's checksum is now taken after the codec has read it. `one_agent member` then took 1.21 of the faster pace at 2.06 core-seconds a GB, against 1.33 and 2.26. Those are single runs, and it still does not keep up.

Two changes to the codec lost, and commit CODEC has them. Each cell is encoding and decoding with AVX2 on a Zen 3, in core-seconds a GB, as the medians of 30 turns that alternated.
Runs that did not alternate had shown a gain of a sixth, which was noise.

| Change | bfloat16 gradients | FP8 |
|---|---|---|
| None | 0.240, 0.149 | 0.272, 0.250 |
| Scales are found in the main pass, which prefetches | 0.244, 0.150 | 0.274, 0.260 |
| And bytes are opened out by prefix sums, with no table | 0.243, 0.153 | 0.274, 0.283 |

## Frames of 128 KiB

Of one agent's processor time, 71% is the kernel's, for each frame, and no function of ours has over 6%. Frames of 128 KiB took it from 1.06 to 0.81 core-seconds a GB,
in one run each on two cores at half speed. But they overfill queues, so frames stay at 64 KiB. These are simulated medians of four steps at real speed, over the bound for the bytes on the wire:

| Hosts, and queues | Plain, 64 KiB | Plain, 128 KiB | Packed, 64 KiB | Packed, 128 KiB |
|---|---|---|---|---|
| 256, 1 MiB | 1.03 | 1.12 | 1.03 | 1.09 |
| 64, 1 MiB | 1.03 | 1.03 | | |
| 64, 256 KiB | 1.10 | 1.22 | 1.08 | 1.17 |

On 32 idle cores, such frames took `one_agent member` from 1.58 to 1.26 core-seconds a GB, and packed it then kept up, at 1.011 of its pace. So I tried to make room for them. The timetable of 256 hosts
itself queues 7 to 12 frames at a full link. Evening out the phases on every full link made that 5 to 8, and frames of 32 KiB for pairs that are split made it 3 to 5.
That was not the cause of the losses. These are single simulated runs, of a trial that was not committed:

| 256 hosts | Healthy | An uplink slows, and the next two steps | It heals | Healthy, with queues of 256 KiB |
|---|---|---|---|---|
| 64 KiB | 1.03 | 1.26, 1.03, 1.04 | 1.11 | 1.12 |
| 64 KiB, even phases | 1.03 | 1.23, 1.03, 1.04 | 1.09 | 1.15 |
| 128 KiB, even phases | 1.16 | 1.13, 1.12, 1.21 | 1.20 | 1.29 |

With the old phases, 128 KiB took 1.12 when all hosts called at once, and 1.16 with a lead of one frame. Frames of 96 KiB took 1.08.

Not tried: plans that give each scarce link fewer senders, as 64 hosts have; and writing two frames at once while nothing is lost.
