# A new subgroup waited 20 s for a rank that was known to be dead

**How it showed.** In a recorded run by a model that had written none of the code, a rank was killed 0.1 s into a generation. Eight ranks had the error at once.
One sat in the first call of a subgroup that the dead rank had not yet made, and the reform waited for it. Going on took 21.7 s.

**Cause.** A rank that is in none of its agent's groups may only be reforming, so the subgroup gives it the whole silence.

| Option | Outcome |
|---|---|
| A parent's failure fails its subgroups | Subgroups are documented to fail on their own, and programs use them after other ranks have exited |
| The same, at once, but only under `run` | It races with the subgroup's own verdict, which names the fault better |
| Only in a step of `run`, in a subgroup that has made no step, and after 2 s | Chosen. That step can no longer commit anyway |

Outside `run` the 20 s remain.

**Test.** `test_a_new_subgroup_does_not_wait_out_the_silence_of_a_rank_that_has_left`.
