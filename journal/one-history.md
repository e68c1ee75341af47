# A restore is a command, and the ranks' memory decides who goes on

**The problem.** [The earlier design](restores.md) tried to tell a restore from a restart: by the times of inodes, by notes in the cluster's folder, by dates, and by what the agents
kept in their caches. Each source could be rolled back too, or be full or read-only, and each fix added a source. After many such fixes a launch could still
[go on twice](bugs/copied-cache-goes-on-twice.md), and a full or read-only folder made false alarms. A rollback of every disk is the same as a restart in all that is on a disk.
A design review, by a model, proposed to stop telling them apart.

## Who may reform

Every start of all controllers begins an epoch. `control/groups/membership/history.py` has the rules. The review's model had four ranks, and no replacements, spares or `min_size`.
`tests/control/test_one_history.py` adds those, with exits and ranks that are left out, and calls the product's own `quorums.py`.

| Rules | The model finds |
|---|---|
| No doubt after a start | A split |
| Only the last generation's quorum counts | A split: a rank that missed its admission counts on both sides |
| Spares and replacements count towards half, as in 0.6 | A split. One rank and two replacements go on, and after a rollback the other two are a majority |
| Ranks that came and were left out count towards half, as in 0.6 | A split, since they remember only the old generation |
| As built | None: 1,539,893 states of four ranks and three reforms, 2,633,245 with `min_size=1`, 1,220,877 of three ranks and four reforms, and 42,143 of five ranks, two reforms and `min_size=2` |

The model leaves out subgroups, hosts with several ranks, and an admission that arrives after two further rollbacks. The simulated tests in `test_lost_records.py` have subgroups.

Replacements were the hard part. If one member and any number of replacements may go on, then any one silent host may have gone on, and no job under `run` could survive a host
that dies while the controllers are down.

| Option | Outcome |
|---|---|
| Under `run`, wait for every member after a start | The main job would need an operator after one power cut |
| Count every silent host of the cluster as a possible replacement, as 0.6 did | Ten dead hosts of a thousand stop a job of sixteen. It also trusts the caches |
| Take a replacement as the operator's word that the old process has ended | An orchestrator replaces hosts that are only cut off, so it is a guess |
| A replacement makes up only for a process that is known to have ended | Chosen. If over half of the ranks fall *silent* at once, the rest now need `min_size`, even with spares. Killed processes and agents are known to have ended |

The review counted quorums against the last generation that made a step. That is not enough once a generation can gain members, since a rollback may land on one in between.
So the record keeps one quorum for each generation since the last that every rank entered. Usually that is none or one.

**Wrong guesses.**

- The first rule counted only the members that stay. It stopped a job whose two replacements had arrays that did not fit, and were about to raise. Those now count as ended.
- Exits were to be taken from the reports that agents already made. Those are sent once, and are lost while no controller answers. Heartbeats now list them for ten minutes.
- A generation's number does not name it. After two rollbacks, two generations can share one, and the ranks of one would vouch for the other. So a membership names its epoch.
- Every group with a waiting spare first waited 4 s after a start for the hosts to be heard. A recorded fault run showed that this can use up the 22 s of an agent's restart. A group that resumes has not failed, so it no longer waits.
- Giving the doubt as the reason for every wait misled, while the first of many ranks had come. Giving it only when nothing else was in the way
  told the last rank to give up that too few had come. So it is given from the first time that it decides.

**What it costs.** A job that loses half of its hosts, or `min_size` ranks, between the controllers' stop and their first heartbeats must be launched again. In 0.6 it went on if the
lost hosts' agents were back. No rule can allow that and be safe, as [the bug's file](bugs/copied-cache-goes-on-twice.md) shows.

## Three ways that were left

A second model read the rules, and looked for the facts that they still guessed.

**A successor on the same host counted as proof that a process had ended.** [That let a launch go on twice](bugs/namesake-ends-a-live-rank.md), and is closed.

**The absent ranks were taken to pass the same `min_size` as those that ask.** Let rank 0 of four go on alone with `min_size=1`, and roll back. If the others pass none, they see
just what they would see had rank 0 crashed while the controllers were down. So one of the two sides must be refused with no knowledge of the other.

| Option | Outcome |
|---|---|
| After a start, take every silent rank to have gone on alone | One host that dies while the controllers restart ends any job outside `run` |
| Store the value at the reform that uses it | The rollback loses it |
| The launch fixes the least value when it begins | Chosen. Every record of the launch has it. A program that passes it only to `reform()` must now pass it to `connect()` too, and its minority is refused with that advice |

**Every rank is replaced while the old processes live.** To the old ones, a rollback then looks like a plain restart, which they must outlive. Refusing the new ones would gain nothing,
since the same processes under a new launch id must be accepted. They are a new launch: they take no state from the old members, and their steps are numbered 10^12 further on.
`test_processes_that_replace_every_rank_share_no_step_with_the_old_ones` holds that.

## How a backup outranks the other disks

| Option | Outcome |
|---|---|
| The operator empties every other disk, as in 0.6 | One forgotten disk silently cancels the restore |
| Send the backup to running controllers | A lone controller with a damaged store does not run |
| Number the restores, and let the highest win | One disk from an old restore would outrank a cluster that was since started afresh, and a minority could lose data |
| Leave a pending copy, and list the eras that it overrules | Chosen. The list is a fact about those very disks. It includes the pending copy's own era, so that copy wins only once, even if it comes back as an old disk |

A pending controller does not join controllers that have kept running, which would drop the backup with no word. One refusal of the old design stays, since it needs no clock or note:
most disks do not outrank a history that has had a restore since they parted, if theirs has not. Going on from a minority of disks, with the rest empty, counts as such a restore, so 0.6's procedure is as safe as it was.
