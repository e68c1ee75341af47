# The last check of 0.5.0: old faults, old files and old programs

A model that had written none of the code ran this check, on four cores of a busy machine. It found no wrong answer and no lost data.
It found one bug, in the store's format, and fixed it. Nobody else has checked that fix.

## The store's format had not been raised

The changelog said that 0.4.0 cannot open a store that 0.5.0 has written. Plans had gained an encoding and jobs a field, but the stamp still said 2.
So a real 0.4.0 controller opened such a store and took the lead. With a submitted job, it failed in `zlib` and reported "an internal error".
With only an ended launch in the store, it was ready, but the job's first call got no schedule. By the code, it could also take the lead back in a rolling
upgrade. That is [an earlier bug](bugs/old-leader-erases-revocation.md) again. No test noticed, since the test of rolling upgrades starts from 0.3.0.

f53da6b7 raises the format to 3. Now 0.4.0 exits with a message that names the format, and 0.5.0 opens the store again with its job.
`test_release_0_4_keeps_the_lead_during_a_rolling_upgrade` is new. The 154 tests of `tests/storage` and `tests/fixtures` passed, and so did one run
of the rolling upgrade under load with e277e9d in place of 0.3.0.

## Scripts of earlier faults

At 0d4a41f1 we made 49 runs of 38 scripts, three at a time, and 46 passed. The scripts are not part of the project.

| Failure | What became of it |
|---|---|
| A second host dies while a newcomer gets the state | It uses `reform(admit=True)`, which was removed. Its port, `test_a_host_dies_while_the_state_is_copied`, passed at dc9a2860 |
| A layer of torchtitan 0.5 | That trainer was not installed, and the changelog withdraws its support. We tried the replacement, `titan_moe.py` with torchtitan 0.3. On Gloo too, torchtitan's import needed `triton`, which pip had not installed with it. It ran later: see the end |
| 1,200 dispatches and combines before a backward pass, one of 30 cases of PyTorch | It ran into its limit of 60 s, while two other scripts and a compiler shared the cores. It passed beside only e277e9d's run. In turns, dc9a2860 then took 21.0, 20.6 and 22.1 s, and e277e9d 20.5, 19.8 and 21.3 s. We blame the load, but did not try e277e9d under it |

### Steps behind real switches: a limit that both releases miss

Six more runs, at 84043a8e, time 12 hosts behind ECMP switches while an uplink falls to 25%. The median of the last seven steps must be within 1.25 times the bound.
No step failed, and no rehash was logged, but three kinds missed the limit. Other tests shared the cores. So we ran those kinds twice more,
each beside e277e9d. One to two cores were idle, except in the last pair, which met our own tests.

| Kind | First run | Two more runs | e277e9d beside them |
|---|---|---|---|
| `testbed`, `exit-address`, `one-seed` | 1.22, 1.20, 1.19 | | |
| `no-ports` | **1.96** | **1.88**, **1.58** | **1.89**, **1.84** |
| `old-kernel` | **1.38** | **1.28**, 1.21 | **1.30**, **1.29** |
| `firewall` | **1.27** | 1.25, **1.34** | **1.27**, **1.31** |

These runs show no regression, and the misses stay open. We dropped a third round to fix the store's format.

## Faults that other libraries' users report

Each of the 13 kinds has a test in `tests/client/test_failures.py` or `tests/client/test_collectives.py`. Both files passed at dc9a2860, with none skipped.

## Files and programs of earlier releases

The code of 9c54b75, e205f21, 4ff020d and e277e9d wrote these afresh, on today's libraries. dc9a2860 read them.

| What | How it was compared | Result |
|---|---|---|
| Schedules of three collectives on static routes, ECMP and a ring with small buffers, of matrices, experts and groups, and of the examples | Every field of `verify --json` and every array of `export` equals the old release's, and `explain` runs. The six with groups have no flat form | 83 of 83 |
| Stores of one and of three controllers, after an orderly stop, a kill with a launch open, or a rolling upgrade | Jobs, weights, pins, histories, drains and every schedule's bytes are equal, also after a write and a second kill. Real ranks get exact bytes on the old pinned schedule. Where the release had them, a grant works, a revoked one does not, and a launch's name is remembered | 16 of 16 |
| The runnable blocks, commands and flags of e277e9d's manual | Its own test of them | 39 of 39 |
| Its five PyTorch examples | Losses beside Gloo's | All within 1.2e-7 |
| Its fragments for experts and for shrinking | Run as printed, with results checked | All pass |
| Its elastic loop | As printed, it raises an error that names `timeweave.run`. After the changelog's step, a rank that died joins again | As the changelog says |

With format 3 we repeated eight of the stores, and seven passed. The rolling upgrade from e277e9d stalled, by our own mistake: we rebased the checkout
in the second in which its last controller started. That controller called itself 0.5.0 and read "up to 2", so it had loaded the code without the fix.

## Installing

The demo passed from a wheel of 84043a8e, in a new environment, with no wrong byte and 1.07 times the bound.

## Two changed tests

- **dd8fe1c2** waits two heartbeats before it reads a link's use. Its limits are the same, and the upper one now meets the whole count. The cause is real.
  Left alone, the old reading passed 14 times of 14. With the root's heartbeat shifted by about 1.5 s, and steps that straddle the coordinator's,
  it gave 0.20 of the expected time in ten tries of ten. The new one gave 0.92 to 1.02.
- **1a524c9d** sends noise in place of constants. Its sizes, faults, limits and assertions are those of e277e9d, and both tests passed.

## Repeated at 289a37e3

A model that had written some of the code ran the same commands.

- The demo passed in a fresh clone and from a local git URL. So did the 83 schedules, and e277e9d's manual and examples.
- The rolling upgrade from e277e9d passed with format 3. A try before it never reached the new code, since an old controller found its port taken.
- With `triton`, `titan_moe.py` trained five steps on torchtitan 0.3. Its losses were within 0.02% of those on Gloo with torchtitan's own all-to-all.

## Not run

- The scripts of earlier faults on any commit later than those named.
- The old manual's blocks for real machines or a checkout, the old systemd and Slurm files, and old stores under TLS or with five controllers.
