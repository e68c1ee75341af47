# Restarting an agent under a running job

## The problem

Upgrading an agent ended every job on its host. The aim is a pause of under 5 s and no failed call.

## Options

These were weighed by their failure cases; only the last was built.

| Option | What goes wrong |
|---|---|
| Hand sockets and state to the new process | Two releases must share every in-memory format, and the old agent must outlive the start of the new one |
| Keep the membership, and number a resumption locally | It needs no controller, but every rule that calls a silent or refusing agent dead needs an exception |
| **End the generation between steps, and form the next through the controllers** | It needs a controller, as the new agent does anyway |

The protocol only gains a flag on its verdict. A resumption is a reform that needs every member, and that the controller
refuses once any rank's program has seen a failure: otherwise one rank would retry while another went on.

## What the tests found

I had assumed that every rank hears the verdict. A rank hears it only if it is already in the generation.

| Case | Rule |
|---|---|
| Some ranks make a subgroup before the restart and some after, and derive different members | All derive it from the members at the last reform. One that names a replaced agent resumes at once |
| The next agent stops while its ranks wait to join | It waits until each has withdrawn its ticket or attached |
| A host attaches just after that agent has gone, and finds it dead | A resumed generation that fails within 4 s, with no step, resumes once more |
| A subgroup's root has yet to make it, so no verdict comes, and the agent waited 8 s | The stopping agent ends such a group itself after 0.5 s |
| A reform went on without a rank whose agent was restarting (found by the history checker) | That rank asks for time, for up to 7 s |
| A host froze, and another agent restarted 19 s later | The wait ends when the first fault's time does |

The price: a rank that dies during a resumption was reported after 22 s, until [the leader watched for deaths](between-generations.md#deaths).

## Numbers

`python -m benchmarks.rolling` on the loopback, with every result checked, on 16 cores that had a load of 50 or more. The
testbed starts an agent in about 0.1 s; a real one also needs its imports, about a second.

| Run | Failed calls | Pause: median, worst |
|---|---|---|
| 16 agents, waiting for the job after each | 0 | 0.52 s, 0.97 s |
| 32 agents, likewise | 0 | 0.88 s, 1.48 s |
| 64 agents, likewise; stopped after 49, as a round of calls took 8 s on those cores | 0 | not measured |
| 64 agents, each as soon as the last was back (`--hasty`) | 0 | 15 s, 20 s |

In the last, the next agent stops before the job has made a step, so several restarts make one pause. Replacing the
controllers' leader paused the job for 1.7 s, since its new subgroups wait for schedules.

An agent that is asked to stop now first gives groups 4 s to step after another's restart (75e555e). With `--hasty` on 32 quiet
cores, the worst pause went from 5.7-6.1 s to 2.7 s and the median from 5 s to 0.5 s, in three runs each. The whole roll takes
55 s in place of 34.

## A second fault during a restart

| If meanwhile | Then |
|---|---|
| The next agent does not start | Calls fail after 22 s |
| Another host or a rank dies; freezes | Calls fail in about 3 s; within 25 s |
| The group's root is paused | The agent waits up to 16 s for it. After a longer pause calls fail, and name the root's host |
| A rank is busy, even holding Python's lock | It is only late. On the restarting host that needs both agents to use one `--cache` folder |
| Another agent has just restarted | This one first gives groups 4 s to make a step |
