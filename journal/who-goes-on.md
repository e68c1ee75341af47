# Who goes on: facts that are stored, or that a process remembers

[The rules against going on twice](one-history.md) were safe, but they forgot facts, and so stopped jobs that had spares. Testers and a design review, all models, found where.

## A process that comes back

After a move, the generation before must still be held until every rank has entered the new one. The host that moved out counted as lost there, so in a job of two or three hosts one more loss was too many.

| Option | Outcome |
|---|---|
| It counts again once it has a seat | `tests/control/test_one_history.py` finds a split with three ranks and four generations: both sides count the same dead rank |
| The same, only if the record is current | Chosen. It finds no split in 1,778,346 states of three ranks and four generations, nor with `min_size=1` or a host of two ranks in three generations. |
| It counts as ended once it has heard that it is out | Not built. A job of two whose other host is silent would keep no process at all, which the rules must refuse |

The review's patch counted such a host only if it happened to get the seat. With a second spare it does not, since the move had a reason. So a reform that is refused is tried again with only the outsiders that would count.

## Deaths

A reform that has had no new arrival for a second stores its dead. The review's patch stored them as final, and its write restarted the reform's test of the links.
But a closed connection can be a firewall's doing, and a frozen rank can outlive its agent. So a new leader takes a stored crash as if it had seen the crash itself, and the same signs of life overrule it.
Stored deaths do not lift the doubt after a restart: the rank may have thawed and gone on after the copy of the disk was made.

## Spares that have waited

A process that has seen members make steps without it says so in each request. It then counts as idle, so such processes alone form no generation, and it joins no launch but the one on record.
A mere sign that the launch is alive would not do: a relaunch sees that for some seconds after its old processes have died, and would never start.

## A job that is launched again

A scheduler's relaunch has a new id and a new name, so only the job's name relates it to the old launch. Ending every older launch of a job would end sweeps that share the default name.
So the old launch must have the same size, have no rank that is heard, and have a host that stays silent for longer than a pause.

The first form stopped there, and a tester soon ended healthy jobs in three ways. An unrelated launch shared the default job's name. A rank in a reform is listed by no host. And a controller that had been cut off took its own absence for the hosts' silence.
Now the job needs a name of its own, a reform counts as being heard, and silence counts only while other hosts' heartbeats come. A superseded record also never became current after a restart, so the old launch was not told. It now names that launch.

## Half of a job is lost while the controllers restart

The missing half may have gone on before a rollback of the disks, and the survivors cannot know.

| Option | Outcome |
|---|---|
| The cluster's agents as a third witness: a launch that needs all of its hosts cannot have stepped elsewhere if fewer hosts than that are unaccounted for | Not built. The review's model found it safe for two and three ranks, if a record in which no step was made needs the same word, but that model had no hosts' names. Let host A be cut off, and another machine take its name and its rank beside B. After a rollback the first A is back, and B and the second A are silent. Only B is unaccounted for, so A goes on a second time. A host that joined the cluster after the backup is missed in the same way. This is an argument, and was not run |
| The record names witnesses, and half may go on only once one of them has been told | Safe by the usual argument for quorums, but a job that loses a host and its witnesses would stop with no restart at all |
| The survivors saw the other agent die | The agent may have died after its ranks had gone on, while the survivors were frozen |
| The next agent reads its cache, as in 0.6 | [A cache can be rolled back](bugs/copied-cache-goes-on-twice.md) |
| The next agent reads notes in the machine's memory, and checks by its pid that the process has ended | Passed the simulation, and failed on a testbed, whose agents cannot see their ranks' pids. Nor can an agent in a container |
| The same, with the beacon that an orderly stop publishes in the cache | A socket can be named only once. A tester cleared the cache, and the next orderly restart then lost a busy rank |
| The same, with a second socket that is named beside the notes | Chosen. It adds no rule: an exit in the recorded generation counted already. It covers crashes, and not reboots |

## 300 faults on real processes

`python -m tests.promises.paired run OUT --faults 300 --beds 4 --seed 2` is the run that [needed a new launch before](one-run.md#300-faults-on-real-processes). It has 303 faults of hosts, drains among them, and 69 of controllers, but no added spares.
Both runs shared four cores with other tests, on a busy machine.

| The next agent tells an end by | Result |
|---|---|
| The pid | No wrong bit. One job's reform was refused, and it was launched again |
| The beacon | No wrong bit and no new launch. At most 37 s passed between two steps |
