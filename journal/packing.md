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
real ones do, and would pack too well. So sums of realistic payloads are checked to within their worst rounding error instead. Those small whole numbers pack too, by 1.59 as a dispatch's rows and by 2.4 as sums of 8: once the pump
packs, a reduce-scatter, dispatch or combine of the random payload will need other values, or it will seem faster than it is.

## The design for the pump

This is not built yet. The trial put its codec in the pump, and a 64-host all-to-all of real bfloat16 activations went from 1.056 of the payload's
bound to 0.722. These are its steps, in an order in which each can be tested alone.

1. **Wiring.** `pump_new` takes `pack_encode`, `pack_decode`, `packer_new` and `packer_free` as pointers, as it takes the hash. Each worker, and the
   calling thread of a `SHORT` run, needs its own `Packer` and room for one plain frame, made at first use and counted with the pump's buffers.
   The simulated hosts send no real bytes, so they need stand-ins that shrink a frame by a stated gain and charge the costs above.
2. **Receiving.** `Header` gives one of `waited`'s seven bits to `packed`. `length` is then the bytes on the wire, so `frame_size`, forwarding and
   `answered_length` stay as they are. The payload is its plain length in 4 bytes, and then the code. `frame_receive` decodes only at the last hop, outside the lock, after
   it has checked that length against `MAX_FRAME_BYTES`. It then compares the checksum, which is of the plain bytes, and answers last. A code that is refused is `DAMAGED`.
   Resend such a frame plain, so that a fault in the codec costs time and never a step. Early frames are kept plain. A relay's buffer is charged the plain length.
3. **Convoys.** A relay that only passes a convoy on does not decode. One that adds terms, and a host that is a rider's target, decodes after `convoy_receive`'s
   head check, and a relay packs the new sum again where it hashes it. `Rider.length` stays the plain length. The trial skipped convoys, and so packed no sums.
4. **Sending.** A run's start names the `Kind`: the call's type; `float32` for a row that carries a partial sum; and E4M3 for bytes, since that is how FP8 arrives. `fill`
   encodes straight from `space_view` where a row is only copied, and from the worker's room otherwise. It closes up a batch's frames, and a packed frame is never spliced.
   Pass the row's `source` as the offset: frames are cut at any byte, and without it the trial took 0.737 in place of 0.709. Stamp `sent_s` after encoding.
5. **Which frames.** `Route` gains a flag for each link: packing pays there. Python sets it for links whose busy time at today's rates is over the step's busiest divided by
   the gain, which is about 0.7 of it. A link that is less busy cannot limit the packed step. A frame is packed if its path has such a link, and the call is not brief.
6. **When to stop.** A flow keeps its gain and the codec's seconds, from `Progress`. It stops packing if the gain is under about 1.05, or if the agent is short of processor time,
   and then packs one frame in a few hundred to sample. A receiver that is short must say so in its answers, since it pays for decoding.
7. **Counting wire bytes in the pump.** A frame passes the windows before it is packed, so `charge`, `link_is_open`'s window, the turns and `waiting_bytes` go by its length times
   the run's ratio so far. The task keeps what it was charged, to give back exactly that. `net_note_sent` counts the bytes as built.
8. **Counting wire bytes in the loop.** A flow keeps two ratios, sent and received, and changes them only by over 1%: a load that keeps changing makes the coordinator forget how dealing is
   going. They scale `Flow.opening` and `begin` (speed and bytes), `Dealer.load` and `moved`, and `Doing.span_s`. Since only some paths pack, keep the ratio for each link, which the trial did not.
   `max_gbps` counts the same bytes. Plans, relay credit and deadlines keep the plain size.
9. **Reports.** Receipts carry the plain and the wire bytes. Metrics and `why` show them, and `bench`'s `wire_ratio` is the time over the bound for each pair's wire bytes.

The trial's traps, each as the median over the payload's bound:

| What knew of packing | Ratio | What went wrong |
|---|---|---|
| Nothing | 0.788, 1.013 | In the first run, links seemed 1.37 times as fast as they are, and the controllers were told so |
| Nothing but the answers, which gave plain lengths | 1.015 | The pace stayed that of plain bytes |
| The pump's windows and estimates (step 7) | 1.009 | The same |
| The loop too (step 8) | 0.722 | |

- **The codec's time read as a slow link.** With portable code on busy cores, ports were reported at 0.05 to 0.08 of their rates, and the step was slower than unpacked (1.083 against 1.043). Decoding
  must fall after `arrived_s`, but frames that wait in the socket behind it look queued too. Leave packing off with the portable variant until that is solved, and test it with a slowed codec.
- **Fast links lose.** On the loopback a step took 53 ms in place of 41, and 47 to 56 ms on noise, where a run that might pack gave up splicing. Step 6 must give splicing back.
- **Steps of noise among steps of tensors** ended with one link reported at 1.07 of its rate. The ratio should rise at once, and may fall slowly.
- **A step in which a link slowed** took 1.44 times its packed bound.
- **Relays on busy cores gained nothing** (1.87 against 1.71).
