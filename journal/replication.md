# Replication and rejoin

## The problem

An acknowledged schedule must survive a minority of controllers coming back with an old or empty
disk. Raft does not allow for that: it takes a member's word for its own log. With plain etcd 3.4.23,
let member 2 lag, write to 0 and 1, stop 0, and bring 1 back old or empty. Members 1 and 2 elect a
leader and serve the value from before the write. `tests/storage/test_forgetful_disk.py` shows this,
and runs the same steps against Timeweave.

A disk cannot tell that it is old, so every start has to be treated as suspect. While the others have
a quorum that is easy: remove the member, and add it back as a learner. The hard case is no quorum.

## Options for recovering without a quorum

| Option | Result |
|---|---|
| Restart the members on their disks | Loses the write, as above. |
| `--force-new-cluster` on the most advanced member | Measured: 200 commits, one more, `kill -9` on all three, then force each in turn. In 4 trials of 4, **all three** had lost the last acknowledged commit. etcd fsyncs an entry, but not the news that it is committed, and forcing drops what is not known to be committed. |
| The same, after a second, empty commit that carries the news | Not built. It doubles each commit, readers need it too, and recovery must start a forced etcd on a copy of each disk just to compare them. etcd's issue 14009 reports members that diverge after forcing. |
| Edit etcd's log to mark its tail committed | Not built. It depends on a private file format. |
| **Mirrors: etcd orders, the controllers keep** | Chosen. |

With mirrors, each controller copies etcd's commits into SQLite, and an answer waits for a majority of
those copies. etcd's files are never opened twice. Disks are compared by [their lineage](bugs/old-disk-after-restore.md), a rejoin
never wipes the only durable copy, one controller grows to three with no migration, and etcd's version
cannot strand the data.

The price is the second hop. On loopback a 1 kB commit took 2.1 ms on plain etcd, and 3.7 ms with three
mirrors (7.9 ms with five, and 1.1 ms on SQLite alone; those three include an HTTP request from the
test). A read takes 2.3 ms. Controllers are not on a step's path, so this does not matter. etcd itself
runs without fsync, since nothing reads its files again.

The other price is availability: once a majority has restarted, all the controllers must be up, or an
operator must say which is gone. No design avoids that if any one disk may be old.

## What was learned on the way

- **Reads must wait for the mirrors too.** Otherwise a retried publish finds its record, is
  acknowledged without a write, and loses it to a power cut.
- **A new etcd process takes its identity from a peer's member list, by URL.** A lagging peer could hand
  it its predecessor's vote. Each member therefore has a random user name in its URL. Stale lists
  do occur: the long fault runs show joins refused for that reason, and then retried.
- **Halting is not enough to fence.** A halted controller could rejoin through those not yet halted.
  Recovery asks twice, and goes on only if nobody has started anything in between.
- **etcd's leader is not enough to choose the controllers' leader.** A frozen controller's etcd runs
  on. The lowest ready controller then stands in, judged by hearsay so that one cut link changes nothing.
- **Wrong guess: the lead should return to etcd's leader.** Under load each stall then cost two terms,
  and a term takes its solves with it. The controller that last took the lead now keeps it while it is
  ready. See [rollout](rollout.md).
- **Wrong guess: ask every peer for a lost file and take the first answer.** Cancelling the others closed
  their TLS connections, and two repair passes ran at once. In a 25-round fault run on five replicas,
  two were still restoring 1,600 files after 60 s, and the test failed. Fetching eight at a time
  from one peer, with a second asked after 0.5 s, passed the same seed.
- **Wrong guess: a full disk just keeps a member out.** On real machines it joined, was promoted and
  died every 1.3 s, because deleting its last etcd freed just enough. It now checks for room first.

## On separate machines

Three and then five controllers, one to a virtual machine, while four clients reshaped jobs. Power was
cut so that unsynced writes were dropped: on minorities, on all at once with old and empty disks, and
in the middle of a recovery. There were also partitions, pauses, packet loss, full disks and an
operator's recovery. All 2,840 acknowledged schedules were there afterwards, and no job had gone back.
As a control, the same check on controllers with fsync disabled found all 57 of 57 lost.

Unexplained: one rejoin took 7 s rather than about 1. That is etcd's request timeout, so its first
proposal was probably dropped.

## Repairing files

A controller fetches a good copy of a deleted schedule within 5 s, and of a rotten one at the next read or hourly check. It has a file [before it lists it](bugs/backup-lacks-files.md).
A leader that is ready is never replaced.

etcd orders the changes, and each controller copies them into its own `store.sqlite`. Schedules are files in `blobs/`. Nothing is
acknowledged or read until a majority has fsynced it. A controller that starts always joins etcd as a new member, and votes only once it
has caught up, so an old or empty disk cannot mislead the others.
