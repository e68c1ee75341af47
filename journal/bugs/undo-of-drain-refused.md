# The undo of a drain was refused as disconnecting a job

Found by a model, in random stories of drains and link reports. Release 0.5.0 has the same code.
A job's member and a cable were drained, and then another cable died, which cut the job off. Undoing the cable's drain would have joined it again, but was refused: "that would disconnect the hosts of the job".

**Cause.** A drain is refused if it leaves a job to depend on a drained member as its relay. An undo went through the same check, and a job that is cut off depends on no relay.

**Fix.** An undo only opens links and relays, so it is not checked.

**Test.** `test_an_undo_may_join_a_job_that_is_cut_off_through_its_drained_member`.
