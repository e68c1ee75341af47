# A pending restore that may be an old one

**The problem.** `restore` writes to one stopped controller's disk, and that copy outranks the others at the next start. If that controller stays away, the others go on,
and its copy [undoes their work](bugs/left-out-disk-restores-again.md) whenever all start again. A disk that is rolled back to a snapshot can do the same.

**The disks alone cannot tell.** Take a controller that the others have gone on without. A backup that was restored on it before they did so, and one that was restored afterwards, leave the same bytes on every disk.
So some restores that the operator means must be refused, or some old ones accepted.

| Option | Outcome |
|---|---|
| Require `restore` on a majority of the machines | Safe, but it breaks every script that follows the manual |
| Compare the restore's time with the others' last write | Clocks may differ by a day. The store would need a time in every commit |
| The leader records each controller that has been absent for a minute | It needs commits from below the catalog, and misses a rolled-back disk |
| Drop a doubtful backup and go on | A restore that the operator meant would be ignored in silence |
| A founding records whom it left out | Built in 4b0c9f8b, and removed. A second model tester put an empty machine in the absent one's place, so that nobody was left out, and the old disk undid a job when it returned |
| **The restored disk must know the era that most others are in, and its copy expires after an hour** | Chosen. All are stopped for a restore, so they go on only in a new era, however that comes about. The hour needs only one machine's clock, and bounds the case below |

A doubtful backup stops a start of all, with both remedies in the message. Beside running controllers it is set aside, since nobody can then have meant it.

**Cost.** An operator who restores and starts over an hour later must restore again. So must one who restores on an empty or outdated disk beside a sound majority. Neither applies if no other disk has data.

**What is left.** The operator restores while the others are running but out of reach, against step 1, and all restart within the hour. The backup is then put in force, as was asked.

A model tester reported the refusal on an empty disk as a bug, since 0.7.0 accepted that. It stays: an old restore on an empty disk looks just the same. The changelog has the step.
