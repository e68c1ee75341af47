# A rank means its state

**The problem.** The manual lets `state.rank` decide which process saves. But `run` set that number when a process was given a place, and never cleared it.
A tester, a model, found three ways to save or go on from an empty or old state by following the manual. Two more finds came from old members and newcomers beginning a generation differently.

**The rule.** `state.rank` is a property. It is the process's place only if all parts have one number, none is half written, and the job is not known or suspected to have gone on without the process.
Inside `restore` and `apply` it is always the place, since a rank that was left out may still have to apply its last step.

| Question | Option | Outcome |
|---|---|---|
| A spare has a place in a job that only waits | Give it no rank | Safe, but if it has rank 0, nobody saves. Kept for shards, whose state is not whole then anyway |
| | Share the state first | Chosen for a replicated state |
| A rank gives up with no controller to ask | Keep its rank, as a trial patch did | A rank 0 that was cut off saves an old step over the job's later ones |
| | No rank, unless a controller called it a member in the last 6 s | Chosen. A missed save loses only what the next launch computes again |
| Which shards make a whole state | Learn it from processes that have compared before, as a trial patch did | Two more calls in each comparison, and nothing is learnt if a spare comes before the first one |
| | The launch's record has each process's ranks | Chosen. It also replaces the guess that all processes have equally many ranks |

**Wrong guesses.** The trial let a torn state keep its rank, to cover `apply`. That also covered a state that was half copied, or whose `apply` had raised.
It also skipped the check of a newcomer's kind while a sharded job waited, so one wrong replacement would have ended the job with calls that did not match.

A tester then found the rule too strict in two places. A state that was only in doubt was refused by the next launch, so doubt now hides the rank and no more.
And a rank that was left out of a job which then only waited had no rank, though it held the latest state. The controllers now tell it so.

**What is left.** A process that is frozen in `compute` still has its rank when it thaws, until its next call. It cannot know better, so the manual puts the step in each file's name.
