# Running the tests at once

## The problem

`.ci/run` of 0.4.0 was reported to take 30 minutes on 32 cores. It ran three phases in turn: the plain tests on 16 workers, the cluster tests
on four workers with a whole file at a time, and the backend's tests on the newest PyTorch. And `./run test` failed without PyTorch,
which CI hid by installing PyTorch first.

Each test's wall time and processor time, with that of its child processes, were measured once on a busy machine:

| Tests of 0.4.0 | Number | Wall time, s | Processor time, s |
|---|---|---|---|
| Cluster tests | 430 | 2,470 | 3,030 |
| Simulations | 1,662 | 3,090 | 2,410 |
| The other plain tests | 3,756 | 960 | 600 |

So a cluster test keeps 1.2 cores busy on average, and four workers used 15% of the machine. All of the work would fit in 190 s on 32 cores.
Four fifths of the plain tests' work is in three folders whose tests never read the real clock.

## Options

| Option | Verdict |
|---|---|
| A mark on each test that measures time | Not built. Nearly every cluster test has some deadline, and a forgotten mark is a failure by chance |
| A few cores for each worker alone | Not built. Tests that need several cores at once get slower, while those that wait for a deadline waste theirs |
| A file with every test's duration | Not built. It changes with every test, and only four entries matter. They are `LONGEST` in `tests/conftest.py` |
| `nice` alone | Not enough. Linux shares the processors among sessions first, and each testbed has its own session |
| Simulations in a session of low priority, on any machine | Tried, in 324b0cf. Under other load the longest, which needs 135 s, passed its timeout of 600 s. It is kept only for small machines |
| **Cluster tests on every core, and all else on half of them** | Chosen. Half of the cores see only cluster tests, and nobody has to classify a new test |

## What each change gains

Only the whole was timed. These shares are worked out from the table above.

- **Eight cluster workers in place of four** take that part from 620 s to 310 s. Each has four cores, where the suite must also pass on two.
- **Dealing tests one by one, longest first,** shortens the end. pytest-xdist starts the files with the most tests first, so `promises/test_short_run.py`,
  with three tests in 141 s, started late. Tests that share a module's fixture still stay together, so no testbed is built more often.
- **Overlapping** hides the plain tests (250 s), the newest PyTorch, the wheel's demo and mypy (24 s) behind the cluster tests.
  On two cores only the simulations overlap, and they use what the cluster tests leave.

## Results

| Run | Time | Outcome |
|---|---|---|
| The checks of `./run test` on 32 cores, with 0.4.0's tests and other work on the machine | 379 s | Passed |
| Setting up, in a fresh clone | 148 s on 32 busy cores, and 144 s on 2 | |
| `.ci/run` on 32 cores, most of which other work kept busy | Stopped after 20 minutes, since a broken test hung | Failed: see below |
| The parts of `.ci/run` on 2 cores, spread over three pairs of cores | About 78 minutes in sum | Passed |
| `.ci/run` in a fresh clone of cb5db03, on 32 cores with light other work | 655 s | 8 of about 6,400 tests failed. Two expected an old message, and six were simulations on one seed whose outcome changes with the size of a datagram |
| The same of dcd2936, on 32 idle cores | 621 s | One file had a stale import. All else passed |
| The same of 47becce | 607 s | Passed |
| The same of 38f54638, with light other work | 630 s | Six tests failed, all through new features |
| The same of ac24aaef, while the machine's host withheld processor time | 18 minutes | A race in `Job` hung one test for 400 s. Another measured a shaped link 6% slow, where it allows 5%; its limit stays |

On 2 cores the sum is 144 s to set up, 90 s without PyTorch and for the demo, 490 s on the newest PyTorch, 40 s for mypy, 630 s for the other tests, and 3,270 s for the cluster tests
with the simulations beside them. Each pair of cores ran half of those last two. That leaves little room below 90 minutes, so slow cluster tests cost most there.

## Failures by chance that were removed

- **Two testbeds could choose the same port**, since a port looks free while its server starts or is down. That was found by reading, and gets likelier with more workers.
  `testbed/ports.py` now claims each port.
- **A test that takes warnings for errors failed for a file that an earlier test left open.** The profiler for the table above did that to 11 tests. Garbage is now collected before such a test.
- **Installing the newest PyTorch writes 5 GB**, which could hold up etcd's writes. It is on the disk before any test starts.

In the run that failed, a test waited for its own threads after its timeout, for ever. When its worker was killed, pytest-xdist ran that test again.
Now a test that outlives its timeout by a minute ends its part with every thread's stack, and no worker is replaced.

## Without PyTorch

pytest keeps the half of a skipped module that ran, so a later file that imported from it got an `ImportError` and no skip. `tests/conftest.py` now forgets such a module.
CI makes a second environment, with no PyTorch. With that it imports every file of tests, and runs those with `torch` in their path or name.
A second whole run would also catch a test that needs PyTorch and does not say so, but it would double the time.

## With datagrams and leases

`.ci/run` took 1,350 s at 3de19ce6, of which 238 s set up beside other work. That is over the aim of 20 minutes. The simulations took 1,060 s on their half of the cores, the cluster tests 863 s,
and the longest history 480 s, which is near pytest's limit of 600. It takes 346 s on a free core, mostly in seed 2486. Untried: let the simulations have every core once the cluster tests have ended.

The simulations then got 18 of the 32 cores in place of 16. Two runs took 1,159 and 1,222 s, of which 236 and 220 s set up.
The second failed one test by chance. It counts the lines that a request runs, and a garbage collection inside the request added the 13 lines of a callback that Hypothesis installs.
That happened in about one count in 50 when tried alone. The count now runs with collections off.

## Setting up side by side

PyTorch is now installed while the planner's kernels compile, and the wheel does not wait for either. Setting up took 134 s, and the whole run 857 s. That machine was also quicker: its simulations took 540 s, where the last one's took 880 to 960.
One test failed by chance. The scripted worker looked for its script and then read it, and the test removed the script in between. The error looked like a bug of the planner, so the request was turned down. The worker now only reads.

All tests but the simulations were also run in sixteen parts, each confined to two cores. They passed, and took 120 minutes in sum, so a whole run on two cores now takes over two hours.

## Links that are timed

Two tests failed in a fresh clone by measuring a shaped link 5.4% and 12% slow, and passed alone. One ran among the other cluster tests, and the other beside the simulations.
A token bucket loses rate whenever its timer or its packets wait for a busy core. Both now have the mark `calibration`, and run after every other part has ended. Their limits are unchanged.

With the first fixes of 0.8.0, `.ci/run` took 1,172 s beside some other work. The simulations took 867 s, the cluster tests 844 s, and the calibration 107 s after them.
