# A generation that has ended stays ended

**The problem.** A model tester filled disks among five controllers, which nobody had tried, and [lost acknowledged schedules](bugs/empty-disk-revives-old-generation.md) and [got stale answers](bugs/cut-off-minority-answers-stale.md).
Both came from one wrong assumption: that etcd's quorum is a majority of the controllers. A generation grows from one founder, and may never get all of them as voters.
Commits were already safe from that, since they wait for a majority of the mirrors. Joins and reads were not.

## Joins

A later generation is safe only if a majority keeps its promise to stay out of the earlier one. A restart forgot the promise.

| Option | Outcome |
|---|---|
| Read the promise from the disk | Closes the case with no lost disk, and not the empty or old one. A foreign disk's high number would keep its controller out for good |
| Ask a majority of the others for their promises | Safe, but a promise to a founding that was given up spreads, and keeps controllers out of a healthy generation |
| Trust one sponsor's word that it has a majority | That word rests on reports from before the restart, which can include the joiner's own |
| **With no promise in memory, join only where a majority votes, asked just now** | Chosen. Any majority that promised a later generation shares a member with that one |

The promise is now made at the halt, and always. It was made only in partial recoveries, after a write to the disk. The rule that compared the mirror's generation went.
Restarted controllers can now be shut out of a generation that has a quorum but no majority. They report that, and the coordinator founds the next one after 15 s.

**Cost.** If a majority has crashed or restarted, the rest wait for all, as the manual has always said. Before, they sometimes went on by luck. A restarted controller must reach a majority itself, and not just one sponsor.

The tester's script for three controllers then ended in a refusal: the paused founder's disk and the good one held rival eras, and the third was empty.
So a founding now overrules each era that was promised and is not in the chosen history. Such an era cannot have acknowledged anything.

## Reads

Every read, and every commit that changes nothing, now needs a majority to say that it still votes in the generation. Each peer has one question at a time, which serves all the reads that began before it.
The question travels while etcd is asked. Asking only when etcd has few voters was rejected, since learning that exactly takes a second call to etcd after the first.
