# A review of packing, fans, sheaves and joint flows

A model that wrote none of them looked for wrong answers. It found no wrong byte, but two limits that did not hold.

## Fixed

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A joint reduce-scatter that held 2.1 MB on a relay with 512 KiB was verified and published | Buffers were checked at the whole flow's pace, but a group runs at its own kind's, which holds more pieces. Its file claimed the room that it needed, and the verifier believed the file | A group slows until it fits its part. A file whose share exceeds its job's rates or buffers is refused | `tests/control/test_joint_limits.py` |
| Behind a hash, frames crossed an avoided long cable for ever: 36 Gb/s in the simulator. Drains and `max_gbps` take the same code | A job with sheaves never learned its routes | If a link must be spared, it learns them, and its sheaves then rest | `tests/simulated/test_spared_long_links.py` |
| Redialling a dead strand could follow a null pointer | The break frees windows, which can move the task to a spare path with no fan | The path is read before the break | None: it was found by reading, and not reproduced |
| The manual promised a message cost between all sends | The service's joint and wide schedules count it only in total | The manual says so | |

## Tried, with nothing found

These ran on testbeds, with the pump and the codec under the address and undefined-behaviour sanitizers. Every byte was compared.

- 473 calls while links were cut, slowed and flapped: behind a hash, over long links behind a hash, and on a ring of relays. They were even and uneven
  all-to-alls, all-gathers and reductions, with odd sizes, half of the even ones in place, in eight types, and with NaNs, zeros and stretches of noise.
  The sums were of small whole numbers, so their order was not tested.
- 1,080 calls of four jointly planned groups, through two kills of the leader and a drain of a spine. All ranks of each call named one version.

## Open

- With its sheaves at rest, a job fills 11 Gb/s of a 50 Gb/s long link in the simulator, against 41 on static routes. Strands should take steered ports.

Two more findings, about late groups and a dispatch's gateways, have since been [fixed](../joint-service.md#relay-buffers).
