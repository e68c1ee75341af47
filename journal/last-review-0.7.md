# The last review of 0.7.0: plans, old bugs and upgrades

A model that had written none of the code looked for the likeliest wrong answer, and tried it on real processes. It had four cores, which its own runs often overloaded.
Each run was made once, unless this page says otherwise. No bug was planted to test its tools. It made the two fixes below, so it is no independent judge of those.

## What it found

| Fault | State |
|---|---|
| With `TIMEWEAVE_SPARE_OF=$id` and an empty `$id`, the spare ran the program by itself, for 288 steps. It could so have overwritten checkpoints | Mended: an empty value raises `InputError` |
| A root that only its neighbours reach failed a step again | [Mended](bugs/root-behind-relay.md#it-came-back) |

It found no wrong result, no unverified schedule, no false bound and no lost record.

## The planner, from 90383f79 on

Every path that publishes a joint schedule still verifies the file as it will be stored. The verifier of mixes now adds up shares before avoided links are masked, which can only refuse more.

| Question | Trial | Result |
|---|---|---|
| Is a plan valid? | 896 random workloads on new seeds, with tiny and missing relay buffers and time limits of 0 to 2 s. An outside auditor, which shares no code with the verifier, checked each flat schedule. All groups of a mix were then laid on the links together | 352 single plans and 430 mixes passed. 22 were refused for lack of a route or of a relay with room. 92 were too large to list |
| Can a mix's bound be false? | For 514 mixes, the certificate's worth was computed again with exact Steiner trees | No bound was above it, but for four that were small enough to be latency |
| Is a repair valid? | A real controller, with 15 groups as one flow, had 48 rounds of dead switches, dead or slow links and healing. The auditor checked every version that a root was given, also during the repair | All 519 passed, 132 of them with guests. Only groups that a dead switch had parted kept a dead link |
| Can a poor repair go unlabelled? | The same runs, with the fullest link over the tightest cut | The worst unlabelled repair took 1.48, and a longer search brought it to 1.01. The manual says that a repair is such a short search. No solve was made to run out of time |
| Are guests' sums exact? | Six overlapping reduce-scatters on shaped links, with two guests that had buffers of 4 MiB (static routes) or 300 kB (ECMP). Guests were restarted, killed and paused in mid-step. The threshold for joint jobs was lowered to four groups | All 1,536 results were exact, and no step failed. 1,408 ran on schedules in which a guest adds terms |

## Upgrading from the real 0.6.0

| What 0.6.0 wrote | On 0.7.0 |
|---|---|
| Ten plans: single calls, mixes, twins, a dispatch, avoided links, a ceiling, a message cost | `verify` gave the same figures. The three single ones exported the same arrays |
| The stores of three controllers, with two jobs of two submits each, 35 versions, two drains, two grants, a revocation and two launches | After a rolling upgrade all jobs, versions, drains and launches were there, and both rollbacks worked. So they were after `restore` of the old backup |
| Granted folders, and a program with the old package | Each was refused with its upgrade step. A new grant worked, also after the restore |
| Ten programs from its manual and examples | Seven ran. Two with `with step:` and one with a second `run` raised errors that give the upgrade step. The manual's `Job` ran once it had been changed as the error says |

The new kinds of input file were also saved again as editors and people do, in 139 ways: `grants.json`, Slurm's torus, nodes with clouds' labels, and workloads with `send` and `combine`. None was misread, and each refusal named its cause.

## The reporters' scripts

These are not part of the project. All 13 for this release's bugs were right. Of 258 for older bugs, 231 were right as written.
**At least eleven of those passes showed nothing,** since the script accepts a refusal, and `with step:` is now refused. So all 18 scripts with that line were ported by removing it.

| Scripts that were not right | Why | Then |
|---|---|---|
| 6 | They use `with step:` | All 18 ports were right. One is refused before any fault, since it adds a parameter group in one step |
| 3 | They call `run` twice | Retired: `test_earlier_runs.py` has the refusal |
| 4 | They give one tensor to two groups at once | Retired: `test_hazards.py` has the refusal |
| 5 | They revoke with no agents, or after a restart with no `grants apply` | Three ports were right. The other two need the note of revocations, or 1,400 of them, and were not ported |
| 3 | Their calls need over 30 s | All were right with `TIMEWEAVE_TIMEOUT_S=400` |
| 1 | It expects a job with spares to shrink without `min_size` | It was right with `min_size` |
| 1 | It expects a job of one host to move | Retired: `test_drained_holder.py` has the new rule |
| 1 | It sends zeros, which pack, through a ceiling | [As in 0.5.0](last-check-scripts.md) |
| 1 | A transposed state of 400 MB is copied with an arrival timeout of 3 s | On overloaded cores it failed twice, and so did 0.6.0 beside it. With only one other script running it was right |
| 1 | A host pauses beside 1,000 groups | On overloaded cores that job failed. With only one other script running it was right. 0.6.0 was not tried |
| 1 | A root is behind a relay | The bug above. After its fix, all twelve rounds were right |

The script that connects every rank of the customer's job was not run.

## The last changes

| Change | Its likeliest fault | Result |
|---|---|---|
| `TIMEWEAVE_SPARE_OF` | Added spares go on with no state: they start first, or all members die before or after they come | They waited, and then raised. Where members died one by one, both spares took over, with exact sums. So they did under a `Job` |
| A `State` from a pickle of protocol 5 | Arrays lose their values, or share memory with the original | Right for eight dtypes and shapes, with buffers in and out of band |
| An exit passes its error on | A healthy host is named | The scripts on messages, groups and errors' fields were right |
| Fewer scouts for a host that is behind | After a pause, a way round dead spines is found too late | No step failed in 16 such faults. With three of four spines dead, the next step ended after 2.0 to 8.5 s, against 2.1 to 6.1 s before the change, in eight faults each |

After the last change to the source, the 13 new scripts and 44 older ones on messages, groups, networks and spares ran again, and were right.

Every change to an existing test was as strict as what it replaced. Two marks of expected failures were removed, and the test of a spare that starts first now requires that it makes no step.
