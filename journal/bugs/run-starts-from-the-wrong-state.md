# `run` could start from the wrong state

Found by a tester, a model that had written none of the code, by reading it and then trying real processes. None of these was in a release.

| What happened | Cause | Fix |
|---|---|---|
| Only rank 0 had the checkpoint, of step 1,000, and crashed while it loaded. The others trained from step 0, and rank 0 came back and overwrote the checkpoint | A rank with no checkpoint numbered its given arrays at once | With `restore`, they count only once all ranks have said that they have none. If a rank is lost before that, `run` raises |
| `run(steps=3)` and then `run(steps=6)` applied nine updates | The given arrays were always step 0 | They have `state.step` |
| After that fix, a state that a failed `run` had left half copied won a second `run`, by its greater step | Nothing remembered that it was half written | Such a state does not count as given |
| A replacement with the right id gave up after 30 s while the members were frozen | Its `rejoin_timeout_s` began only at a sign of life | It begins once the record would admit it |
| Two parts shared memory, and a fault fell in the copy of the second. Every rank raised | The failed call spoilt the first part too, which kept its number | A copy takes the number from every part that may overlap it |

Waiting for the lost rank, in place of raising, was not built. Nothing has been computed by then, so a new launch loses nothing. Ranks with an older checkpoint still go on from
it without a lost rank's newer one, since they cannot tell that from storage that all share.

**Tests.** The last six of `tests/client/simulation/test_run.py`.
