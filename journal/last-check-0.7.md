# The last check of 0.7.0

A model that wrote none of the product's code made these records on real processes, with new seeds. The causes given here are model-labelled. No record was made again after it failed, and no check was eased.

**No record has a wrong byte, or a call that was open past its limit.** After the last change to the source, a7f443df, the records met 1,011 faults. Those that count calls saw 366,740 return.
The records are not clean. One sharded job had to be launched again, seven recoveries beside crawling ports were slow, and one error did not name the slow host.
In two long runs on an earlier commit, an agent's memory still grew slowly, and a healthy job moved one rank.

## The promises

| The brief, the README or the manual promises | Checked by | Result |
|---|---|---|
| A call is exact at every receiver, with each contribution once. Ranks never disagree about a step, and old data stays out | Deadlines, mixed | Kept |
| A call ends within `timeout_s`, and within 30 s of a loss | Deadlines, mixed | Kept |
| A failure changes no input and marks its output. A message counts at both ends or at neither | Deadlines, mixed | Kept |
| A short pause, an agent's restart, or a dead link with a way round it costs only time | Deadlines, mixed, upkeep, rolling | Kept |
| An error names the rank, host or link | Deadlines, mixed | **Missed once** |
| Survivors go on within 10 s, which is the checker's limit | Deadlines, mixed | **Missed seven times** |
| A published schedule survives a minority of controllers, and all hosts of a step run one version | Deadlines, mixed | Kept |
| Under overload a schedule may be a labelled fallback, but is never unverified | Deadlines, mixed | Kept |
| All of that holds for experts' calls, the PyTorch backend, and short and paced calls | Mixed, and four testbeds of the deadlines | Kept |
| Under `run`, each step counts once, and a second launch stays out | Deadlines, mixed | Kept |
| Spares give a sharded job, or a PyTorch `Job`, an undisturbed run's bits | Paired, upkeep, storms | Kept |
| After most controllers restart, a job reforms by itself unless half of it is missing | Paired | **Missed once** |
| A sick host's ranks move with no failed step | Seed 442, with three moves | Kept |
| `job move` and an added spare fail no call and repeat no step | Upkeep | Kept |
| A restore brings back the backup's revisions and the grants, and a running job keeps stepping | Upkeep | Kept |
| More work is not sickness | The healthy hour | **One needless move** |

No record covers these, so only other tests do:

- An error's `kind`, mismatched calls, a `timeout_s` under 30, relays' buffers, limits on memory and damaged packets.
- That the short calls did run in C. The options are those for which [an earlier record](fault-records-paced-leases.md) logged the leases.
- An upgrade from 0.6.0. The rolling restarts kept one release.
- More than ten hosts, and separate machines.

## On the final source

These ran side by side on 17 cores, which were over 90% busy. The commands begin with `python -m`.

| Record | Command | Faults | Result |
|---|---|---|---|
| Deadlines | `tests.promises deadlines OUT --faults 506 --testbeds 11 --seed 421 --limit-s 1230` | 523, with 109 crawling links | 174,906 calls returned, 5,904 raised, and 13,723 messages arrived. The longest call took 29.4 s of 30, and 38.3 s of 45. **61 violations** |
| Paired | `tests.promises.paired run OUT --faults 300 --beds 3 --seed 440` | 300, and 70 outages of controllers | 4,340 steps with an undisturbed run's bits. **One violation** |
| Upkeep | `tests.promises.paired run OUT --upkeep --faults 14 --beds 2 --seed 446 --silence-s 4` | 14, and 3 outages | 2,202 right steps through 12 orders to move, 16 added spares, 10 restores and 2 rolling restarts |
| Storms | `tests.torch_backend.job.storm OUT --storms 3 --seed 447 --pairs 6` | 36 | No wrong or missing step |
| Rolling | `benchmarks.rolling --racks 2 --servers 4 --slowdown 500` | 11 restarts, which the total leaves out | No call failed. The longest pause was 0.43 s |

The mixed records are `tests.promises run OUT --seed SEED`, and none has a violation. SHORT stands for `--hosts 4 --short --faults 100 --silence-s 4 --brief-s 1 --burst 1`.

| Seed | Options | Faults | Calls returned |
|---|---|---|---|
| 441 | SHORT `--paced --ecmp --slowdown 50 --limit-s 200 --skip 7` | 11 | 21,147 |
| 442 | `--hosts 8 --spare --sick --ecmp --slowdown 300 --faults 40 --limit-s 220 --silence-s 8 --burst 1` | 14 | 21,947 |
| 443 | SHORT `--slowdown 1 --limit-s 160` | 29 | 66,084 |
| 444 | SHORT `--experts --ecmp --slowdown 1 --limit-s 160` | 23 | 50,403 |
| 445 | `--hosts 8 --ecmp --processes --torch --messages --subgroups --faults 100 --limit-s 220 --slowdown 500 --silence-s 6 --brief-s 3 --burst 1 --skip 12` | 12 | 13,784 |
| 450 | `--hosts 8 --ecmp --restarts --experts --in-flight --priorities --faults 100 --limit-s 170 --slowdown 500 --silence-s 8 --burst 2` | 31 | 9,075 |
| 451 | `--hosts 8 --ecmp --pods --fabric --packing --spare --faults 100 --limit-s 170 --slowdown 500 --silence-s 4 --burst 6` | 18 | 9,394 |

### Every violation

| Count | Seeds | Whose | What happened |
|---|---|---|---|
| 1 | 440 | The product's | While most controllers were down, one host of four was killed, and so was another host's agent. Both were back within 9 s, and three ranks asked to go on. The reform was refused, since "rank 0 may have gone on alone". The job stood still until the driver launched it again from its checkpoint. Probably a rank whose agent has died does not count as present, which makes this a wider case of [a known bug](bugs/half-lost-while-controllers-restart.md) |
| 6 | 422, 427, 428 | The product's | Going on took 10.0 to 14.2 s. Each case had two faults, of which one was a host at 0.6 to 4% of its rate |
| 11 | 428 | The product's | One more such recovery, as 11 ranks saw it. With two hosts at under 1%, the error came after 26 s, and the reform took 14 s more |
| 2 | 428 | The product's | One error, under two checks. It called a sender late, and did not name the crawling host. The sender was in fact late, since starting a call on a busy buffer had blocked it for 30 s |
| 40 | 430 | The checker's | It reported waits of up to 33.8 s after a process was killed. That process belonged to another job on the same host, and had died 23 s before these calls. The first of them was queued for 6.3 s behind another, and then open for at most 27.3 s |
| 2 | 430, 431 | The checker's | A rank that had been frozen waited 64 and 76 s to be admitted again, while the others went on. A host that keeps failing [waits up to 60 s](../docs/sick-hosts.md#hosts-that-keep-failing), which `no_hang` does not know |

The checker's two errors are not mended. `report_times` should ask whether a killed process was the job's own, and `no_hang` should allow for that wait.

## Before the last fixes

Seeds 402 to 419 ran on the way from 8f576795 to the final source.

| Record | Faults | Violations |
|---|---|---|
| Deadlines, on six testbeds | 148 | 9, of kinds that are listed above: four recoveries of 10.1 to 18.4 s, two reports of one late sender, and three waits of 66 s to be admitted |
| Paired | 240, and 53 outages | 0 |
| Upkeep, with 50 orders to move, 68 added spares, 33 restores and 14 rolling restarts | 58 | 0 |
| Six mixed records | 131 | 0 |
| Storms | 24 | 0 |

`--upkeep` is new. Its first two tries, with seed 408, ended in errors of the driver. One ran `restore` outside the testbed's namespaces, where the machine's own network answered at the controllers' addresses, so the command refused. The driver now runs it on a host of the testbed.

## Two long runs

Both ran at 8f576795.

**An agent's memory does not quite level off.** `benchmarks.losses --racks 2 --servers 2 --block 256 --slowdown 10 --soak-s 2940` made 971,700 steps on two cores, through 531 faults and with no failed step.
Both agents that it watches held 120 to 148 descriptors throughout.

| Step | 0 | 100,000 | 400,000 | 700,000 | 970,000 |
|---|---|---|---|---|---|
| The root's agent, MiB | 54.7 | 58.3 | 59.8 | 61.0 | 61.6 |
| The second agent, MiB | 54.6 | 60.9 | 62.8 | 64.7 | 65.2 |

After the first 100,000 steps, that is 0.04 to 0.05 MiB in 10,000, or a tenth of [the earlier growth](busy-hosts.md#an-agent-that-kept-growing). It slowed to 0.02 towards the end. The cause was not sought.

**A healthy job moved one rank.** `benchmarks.bad_day --healthy-s 3600 --hogs 2 --racks 2 --seed 401` ran eight hosts, two spares and three controllers on one core. It made 5,468 steps, and no call failed.
No rank moved in the first 55 minutes. The two spinning processes were ended in minute 54, as the whole test suite began to run on all cores. Within two minutes, a host was left because "its packets are lost, which cost 28% of 9 s".
No fault had been injected, so the crowded core probably caused the losses.

## The changes to existing tests

Every change to an existing test from 8f576795 to a7f443df was read, and none was eased.

| Change | Judgement |
|---|---|
| `test_moves.py` replaces the test of a spare that starts before its job | Stricter. The old test let that spare run the program alone. Now it must wait and make no step, and a launch of another size must be refused |
| `test_lost_messages.py` and `test_root_behind_relay.py` give their helpers more arguments | The old cases keep their values |
| `test_first_message.py` and `test_state.py` each lose a mark of an expected failure | Stricter |
| `test_open_bugs.py` and `test_first_message.py` gain three expected failures | They are new cases. No test that passed was marked |
