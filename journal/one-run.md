# A launch makes one `run`

## The problem

Five of the README's known ways to lose data were in `run`, with over 20 lesser rows. Most lay between two runs of one launch: a shard that the program changed there,
a checkpoint of an earlier run's code, a `State` that waited while another ran. Each fix guessed what the program had done outside any step: by digests of functions and of all that they
could reach, by noting which arrays had been looked at, or by having a spare play the program's code again. [The journal of bugs](bugs) has dozens of entries of that kind, and half of the last new ones came from fixes.

## Options

| Option | Result |
|---|---|
| Go on patching | The list grew while it was being patched. A change that depends on a file, or on a variable that only the lost rank had, cannot be seen at all |
| Make the code between runs a step, by a hook that the program names | That is `apply` under another name, and keeps the controllers' numbered runs |
| Allow a further run, but refuse any change between two | It needs the same guesses, to find the change |
| **One `run`, with one `State`; phases go by `state.step`** | Chosen. All that changes the state is in a step, and so is copied, repeated and undone by one rule |

A second `run` raises, and names the upgrade steps. The controllers refuse a request from 0.6 for a further run, since they could otherwise seat it among ranks of another run.
Their records lost ten fields, and stores that hold those fields still open. Agents no longer report resting processes or exit codes.

Two things that programs had used further runs for needed a way of their own:

- **Stopping on convergence.** Leaving by an exception looks to a spare like a failure, and skips the last comparison of digests. `until` ends the run in order.
  The ranks first make a barrier with its own label, so an `until` that differs between ranks is named in the error, and no rank returns.
- **Trying again to connect.** At first any call counted as the launch's run, which broke a loop that waits for late ranks. Only an admission counts now.

A process may still make another launch under another name, with the same `State`. If spares had exchanged two ranks, each process would then pass the other's shard, with nothing to show it. That is refused.

## `apply` may be repeated

No protocol can avoid it, as [the bug's entry](bugs/sharded-apply-runs-twice.md) shows. So it is the contract, and a test checks what matters: the state has each step once.

## A job of one host stays through a drain

0.6 let the spare join beside the old host as a guest, and then take its place. One host commits alone, so from that moment nothing can show that the old host's state is still current.
If the spare then restarted, the job went back to its checkpoint beside a process that held a later state. [Giving the old host its place back](bugs/drained-holder-is-passed-over.md) was tried, and was worse.
The guests are gone: a place moves only while another host stays in the job. That takes back [an earlier fix](bugs/one-host-job-never-drains.md), but not its reforms in vain, since the spare is no longer offered. `drain` lists the job as still on the host.

## No step lacks a rank while the launch has spares

With two of three controllers down for 12 s, a host was killed. The new leader heard the members before the spares, knew that the host was dead, and so formed a generation at once.
A step counted with 15 of 16 ranks in 3 of 5 runs. The same happens whenever a spare is heard late: it is paused, cut off, restarting, or its agent is.

| Option | Why not |
|---|---|
| A new leader waits a poll or two before it leaves a place empty | It mends that one order of events, and is still a guess about time |
| Count the spares that were launched, and shrink once all have been used | A host that comes back is a spare too, so in a long job the count says nothing |
| Store a list of the waiting spares, and shrink when it is empty | A host that came back during the outage is not on it. A silent, drained or unfit spare needs a rule each, and the first needs a time limit |
| Wait for `rejoin_timeout_s`, and then shrink | The same guess with a longer time, and no error |
| **Never shrink, unless the program passes `min_size`** | Chosen. It is the rule that sharded jobs had already |

The cost is availability: a replicated job whose spares are used up now waits for 300 s and then raises, where 0.6 went on with fewer ranks. The error names `min_size`.
A program that passes it has said that smaller steps are right for it. The simulated test holds the spare back in five ways, with and without an outage.

## Spares that join later

Ranks chose the kind of a step's commit by their own `spares`. A later spare and an older member thus made different calls, the member died of that, and the spare finished alone.
Whether a launch has spares is now in its record, written when the first spare is heard. It is fixed for each generation as that forms, so all ranks are told the same.
The controllers also treat an older member as a spare once it has been left out.

A whole launch with no spares commits by a barrier, which cannot tell the ranks that somebody waits, so a drain never moved it to a later spare.

| Option | Cost |
|---|---|
| Always commit by the all-to-all that jobs with spares use | A further schedule for every job |
| Always by an all-gather of one byte | A frame for every pair of hosts in each step, which [was removed for its cost](state.md) |
| Rank 0 aborts the step when the first spare comes | A failure with no fault |
| **Every eighth commit is that all-gather** | Chosen. The first drain can be noticed up to eight steps late |

Rank 0 of every launch now keeps one request open at the controllers.

## 300 faults on real processes

`python -m tests.promises.paired run OUT --faults 300 --beds 4 --seed N`, on four cores. Each testbed has a sharded job of four hosts, two spares and three controllers, and takes 75 faults. Models wrote and ran it.

| Seed | Code | Faults of hosts; of controllers | Minutes | Result |
|---|---|---|---|---|
| 1 | Before [the ranks' memory decided who goes on](one-history.md) | 300; 73 | 13.7 | All four jobs ended with an undisturbed run's bits |
| 2 | After | 303; 69 | 11.9 | No wrong bit. One job stood still in its last episode |
| 2 | With that design's last fixes | 303; 69 | 12.3 | No wrong bit. The same job was refused in the same episode, and ended right after a new launch |

In that episode two of the three controllers were killed, and then two of the four hosts. The controllers refused the reform, since those two may have gone on alone before a rollback of the disks.
That is the stated cost of that design, but its manual spoke only of a start of *all* controllers. A directed run showed it at the first try. Ways round it were thought through, and none was built:

| Option | Why not |
|---|---|
| Need more than half of the ranks, so that a missing half cannot have gone on | A job of two hosts could then not outlive a frozen host, which is far commoner |
| Let only the half with rank 0 go on | It mends half of these cases, and breaks half of those |
| Trust the controller that kept running | It may have been cut off while the other two formed a generation, so a rollback of their disks would let the launch go on twice |
| Give the test's job more hosts | The test would no longer reach the case |

The check was first changed to allow a refusal in just such an episode. A reviewer, a model, did not accept that: the old check was right, since the job drops a state that living ranks hold, and 0.6 went on.
So a refusal counts as a violation again, and is a known issue. The driver still draws that pair of faults. It launches a refused job again, so that the remaining faults are checked.
In the runs above, every stop of over 25 s came with the loss of most controllers.
