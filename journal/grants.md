# Grants that fail closed

## The problem

Release 0.6 allowed every signed token, less a stored list of revocations. A restore of an old disk lost that list, so copies went to the
agents' caches, the controllers' folders and the command's folder, and the leader guessed from marks and counts of hosts whether it had to wait for them.
Over a dozen files in `bugs/` came from that. Two ways remained to let a revoked grant in, and two to keep good ones out until dead hosts were drained.
If every record of a revocation is rolled back or silent, nothing can recall it. So the list has to be of what is allowed, in a place that cannot go back.

## Options

Only the last was built. The others failed on paper, by the histories that are given here.

| Option | Trouble |
|---|---|
| The list is in memory, and the operator applies a file after every start of the controllers | Safe and smallest. But a lone controller's crash stops every launch until somebody wakes up |
| The leader takes the list with the highest number from most agents | A list from the file knows no earlier numbers. A silent host's number 10 later beats the 6 that revoked a grant, and restarted agents forget any promise about numbers |
| The leader takes what all the agents that it hears have in common | Safe, but one agent that was paused during a `grant` bars that grant |
| The keepers are the agents that are running, by their incarnations | It works where few hosts have agents. But a list from the file cannot know the earlier keepers, which may be a single silent host, so no revocation after it could ever be done |
| At a change of hosts, the list has no keepers until half of the old ones have heard | Simple, but a restart within seconds of `topology apply` needs the operator |
| Each grant comes back if more than half of the topology's hosts hold it, and a list names both sets during a handover (chosen) | A cluster with agents on half of its hosts or fewer needs the operator after a restart. With fewer than half, `revoke` needs `--hosts-down` |

A vote for each grant needs no order between lists. Ids are random and never used again, so a list that lacks a grant needs no date to outrank one that has it.

## Why a revoked grant cannot come back

1. `revoke` is done when half of each set of keepers has shown the leader a list without the grant, and the leader has then confirmed that it still leads.
2. Such a host takes a list only from a leader that confirmed its lead after the host asked. That is this leader or a later one.
3. A later leader has the list from the store in the same era, where the change was durable before any host got it, or from a recovery.
4. A recovery needs more than half of a set of keepers to hold the grant. They include a host of step 1, or its successor, which holds nothing or a later list.
5. An earlier set of keepers is dropped only when half of it holds a list that names the next set, so a recovery from the earlier set must count the next one too.

The leader's change is not a recovery. The store carries the list under the token of its era, which only running controllers share. Copying the list between
controllers' memories would have been a second replication for the same effect.

A wrong first idea was that `grant` and `revoke` should apply the whole file. A `grant` from a stale copy of the cluster's folder would then have revived
whatever was revoked since. They send only their own change. The latest revoked ids are also kept, by the store and the agents. The proof does not use them.
They keep a revocation that was not confirmed through a plain restart, and they catch most old files.

A new cluster with few agents or none cannot revoke without `--hosts-down`. "Let a new cluster revoke without agents on most hosts" made an exception: while a list was in
the era of its first grant, hosts that had never registered were taken to hold nothing. But a cluster that has lost its file and its store, while every agent is silent, looks just as new.
There `revoke` succeeded, and the agents then brought back an earlier grant to that name. The exception was a guess, so it has been removed.

## The check

`tests/control/test_keeping.py` plays random histories of 120 moves against the real rules, with that second defence off: five hosts, six topologies, restarts on
any earlier disk, deposed leaders, lost answers and restarted agents. None of 500,000 histories revived a grant. They had 171,961 confirmed revocations, and 65,451 recoveries after one. Each of six planted bugs revives a grant.

A model also tried it on real processes: three controllers, five agents and a granted job that checked every all-to-all. In each of seven rounds all controllers
were killed, and came back on their own disks, older ones or empty ones, while one agent was dead. In six of them, two other agents had been paused through a
`revoke`, and in three the leader was killed during it. No revoked grant was let in, the good ones worked within 0.5 s of a leader, and the job made 2,900 steps.

A second model replaced hosts, revoked, restored and upgraded from 0.6 on real processes. It found three faults:

- [`revoke` succeeded though the file did not record it](bugs/revoke-misses-the-file.md), so the operator's latest file could revive the grant.
- The leader replaced a late agent's list unread, though that could be the last record of a revocation. It now reads each list that it has not seen, once.
- `revoke --hosts-down` failed, and blamed the live hosts, if the operator's word ended a handover. The new list needed time to spread.

It weighed making `grants apply` wait for every silent host. That narrows the second case below without closing it, and after most power cuts would need `--hosts-down`.

## What no design can close

- A list from the file trusts the hosts that the store's topology and the answering agents name. Suppose that the store went back to other hosts, and that every
  agent which knows the later ones is silent. Nothing that the leader can see differs from a cluster that never had them. They could bring a grant back after a
  second loss of the store, so the manual says to apply the present topology first. The histories assume that the operator does.
- If everything has restarted and the store has gone back, an old file looks like the latest. Applying it is the operator's own act, and nothing does so by itself.

## Earlier grants

Tokens up to release 0.6 were never listed, so nobody can say which are good without the revocations that may be lost. They are all refused, with an error that
says to grant again. Jobs have to end for the new protocol in any case.

`timeweave launch` could have listed a grant for each launch. It holds the secret of a cluster that is thrown away, so that would have protected nothing,
and would have made its launches wait for the controllers.
