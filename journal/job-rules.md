# A `Job` is harmless with no fault, and exact or stopped after one

## The problem

Testers, which are models, found 36 bugs in the `Job` of 0.7.0, and 17 of them gave other bits or spoiled a checkpoint. Most came from five habits of [that design](resume.md):
it ran the program's step twice unasked, judged a resume only after its step, ran the program's code in the supervisor, forked whatever the program held, and waited for or killed whatever was in flight.
Each bug has a file `bugs/job-*.md`. This entry has the choices that they share.

## The trial

| Option | Outcome |
|---|---|
| A trial of the fifth step by default, after the real step | 0.7.0. It ruined a checkpoint, overwrote the best one, moved a file's offset and needed a controller |
| The same, before the real step | A reviewer, a model, tried it. It cured two of those, but a trial with `best = inf` still wrote over `best.pt` |
| Keep the trial's effects in | Not built. `torch.save` opens its file in C++, and a pipe or a service cannot be rolled back |
| No trial unless `trial_steps` asks, and then first | Chosen |

The cost is that unnamed state which only a repeat can show is found at the first failure. A trial now runs twice, since a second try is what tells chance from unnamed state, and it may no longer follow the real step.

## The program's variables

The hard case is to tell `best = inf` from the manual's own `added = False`. Both have changed, the loop reads both, and both are wrong when a resumed loop begins. The first must stop the job before the step, and the second must not stop it at all.

| Option | Outcome |
|---|---|
| Compare all of them after the repeated step | The reviewer tried it. The step has overwritten the best checkpoint by then |
| Stop before the step for any of them | It ends every program that follows the manual's rule 1 |
| Decide by type: floats before, flags after | Not built. A count of correct answers and an epoch's number are both integers |
| Decide by what the bytecode does with the variable | Chosen. One that the loop adds to, or ranks a value by, cannot catch up. All others are compared after the step, and get their saved value if the step has left them wrong |

Two guesses were wrong. A variable that is compared with the step's number counted as derived, which took in `score(step) < best`; now only plain arithmetic on the step does.
And any number between a clock's first and present reading counted as a time. A process id fell into that range of the host's uptime in mid-run, seemed to change, and stopped a correct job.
Now a variable counts as a time only once it has changed to a reading from the last step.

A move is a resume too, and would have stopped a healthy job for its running loss. To refuse the move would leave a drain waiting for ever. So a moved worker takes plain values over, and the check follows as usual.
After a failure the carried numbers are not loaded: the search is a net with holes, and a program that came to rely on it would lose state without a word where it has one.

## The verdict

0.7.0 accepted a resume whose second try agreed with the original, as a fluke. The fluke that a tester found was an old answer in a socket, which the first try had used up. Such a job now stops.
A signal excuses only named dicts and lists, which are where programs keep records. A clock did so too until ddb71c61, but that hid unnamed state, and was undone. Weights are excused only if all three tries differ.

## Signals

To block signals during a resumed setup was the short way, but the processes that the setup starts would inherit the mask, and `terminate()` would then hang. The worker instead puts a handler of its own in front of the program's until the loop begins.

## A worker that is in the middle of something

A failed call in a resumed setup could reach an `except` inside the `with`, whose model was still untrained. Such a worker now reports the failure where it would have raised it.

A resume also killed a survivor in the middle of `torch.save`. That is harmless if the step is made again, but the job may have no spare left. To let every worker finish its step would make each recovery wait for a whole evaluation.
So the supervisor stops the worker, looks at its open files, and lets it go on for up to 15 s only while one of them is being written.

## A frozen worker

The review held that only the storage can fence a rank that wakes from a freeze. But the kernel's timers run while a process is stopped, and `SIGKILL` ends a stopped process.

| Option | Outcome |
|---|---|
| A timer that sends the worker `SIGSTOP` | Not built. The thaw's `SIGCONT` discards it |
| A timer whose handler waits for the supervisor | Not built. It holds one thread, and a background save has another |
| A thread in the worker that puts off a `SIGKILL` | Not built. One long call that holds Python's lock would kill a healthy worker |
| A guard process that puts off its own `SIGKILL`, and whose death kills the worker | Chosen |

## What a step costs

The manual's program, whose step is almost all overhead, on an unshaped testbed with four cores, beside other load. Each figure is the median step of one run in ms, and the runs alternated.

| | Two ranks | Four ranks |
|---|---|---|
| 0.7.0 | 5.1, 4.8, 6.8 | 11.1, 14.3, 17.2 |
| Now | 6.4, 6.3, 7.0 | 11.9, 14.6, 14.2 |

The first form of the copy of each rank's generators to all ranks came on top of the copy to another rack, and took 14.3 to 18.8 ms on four ranks beside 12.4 to 13.2. It now replaces that copy.
