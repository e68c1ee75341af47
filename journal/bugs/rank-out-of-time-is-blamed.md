# A rank that runs out of time is blamed by the others

A model found it in simulation, behind a slow port and a restart. A tester, also a model, found its like on real agents after a pause and a freeze. Large outputs need only one fault, since they end the timer early.

**Cause.** The rank's own timer ended before the root's verdict. It hung up with no words, or aborted with no cause, so the others' errors said that it had left or aborted.

**Fix.** Each beat carries its trouble's cause. The rank puts that in its own error, and tells the others. If its agent has been silent for 3 s, the kind is `slow` and no host is named.

**Tests.** `test_its_own_error_has_the_silent_host_in_its_fields`, `test_a_rank_that_runs_out_of_time_tells_the_others_why` and `test_a_rank_that_gives_up_early_to_mark_its_outputs_passes_on_the_culprit`. The simulated client in `tests/simulation/timed.py` says why too.
