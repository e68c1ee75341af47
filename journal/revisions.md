# A rollback names a revision

## The problem

A schedule's hash also served as the name of a submit, and the leader guessed why a schedule had changed. Over twenty files in [`bugs/`](bugs) are about rollbacks.
By 0.6.0 an answer had six flags, and three known issues were left, of which two gave a wrong answer:

- [One replan that covered a drain and a new topology](bugs/replan-takes-the-rollback.md) took the place of the last submit.
- [After an upgrade from 0.5, one group passed for the whole job](bugs/old-first-group-taken-for-job.md), with only a warning.
- The guess that limited the second refused some plain jobs, and left them no way back.

## The rule

Each submit, publish and rollback appends a numbered revision, and nothing else does. A rollback names one. A hash names one schedule.
The number is drawn in the commit that stores the job's new answer, and the request's receipt already makes a further try find that answer. So a retry adds none.

## The choices

The designs that lost were judged by the cases given here, and not by runs.

| Question | Options | Choice |
|---|---|---|
| When does a submit get its number? | When it is accepted, or when it has schedules | When it has schedules. Otherwise a revision must be filled in later, and refused submits leave empty ones |
| What does a second `rollback JOB` do? | Swap back, or stay | Stay, as in 0.6. A swap puts the bad submit back when a person repeats a command that seemed to fail |
| What is "the last change"? | The number before; the last other schedules; the last other request or pins | The last other request or pins. With the first, submitting a bad workload twice cannot be undone. The second was the first draft, but its answer would depend on whether a drain's replan had finished |
| The revision's schedules use a link that has since been drained | Refuse; pin them and set the pin aside; plan the request again | Plan again, and say so. Replans are not in revisions, so refusing would block every rollback during a long drain. A pin that is set aside would move running groups onto the dead link until the replan ends. A published schedule is itself the request, so that is refused |
| A submit was answered with a fallback | Pin it, or not | Not. It would hold the job on a slow schedule that nobody chose |
| `rollback VERSION`, where a submit with groups printed it | Return all groups; pin one; refuse | Refuse, and print the `--to` command. The first is the old second meaning of a hash. The second would silently give a script of 0.6 another result. `--alone` asks for it |
| Where is a revision's request? | In a copy, or in its plans' demands | In its plans. A request may take 128 MiB, and a collected schedule already ended a rollback |

## Old stores

The first proposal made each job's present state revision 1 and dropped its past. But 0.6 kept an exact record for each version that it printed, and before 0.5 no job had groups.
Those become revisions, without their weights, which no release kept. Two kinds are listed but refused:

- A submit that 0.6 wrote over, because a later one got the same version.
- Every earlier submit under 0.5. [Real stores show](bugs/upgraded-rollback-claims-whole-job.md) that a plain job and a job with groups leave the same records, so no design can serve one and refuse the other.
  An operator who knows that the job was plain says so with `--alone`, and gets it back. That closes the third issue too.

If 0.6's previous version has the same request as the job's present one, it may be a replan, so a plain `rollback JOB` is refused until a revision is named.

## The cost

`rollback JOB` no longer undoes a `topology apply`. At first it then undid the last submit, so a script of 0.6 that meant the topology would have changed the job's workload.
It is now refused if the job has had both a new topology and new schedules since its present revision, and prints both `--to` commands. Which of them caused the
replan is never asked, since that was the old guess. So a drain's replan beside a harmless topology is refused too. `--to` the present revision brings back the schedules from before the topology.
A rollback pins the schedules that the submit got, which may be slower on a later topology than their replans were. A submit frees the job again.
A submit's groups can no longer be copied to another job by a hash.

## Checks

`tests/control/test_revisions_model.py` compares random commands with a model that knows only what was asked for, and loses a tenth of the answers.
