# If every member dies between two runs, a spare is told that the job has ended

A model listed it as it worked on earlier fixes, and another showed it on the simulated cluster. It gets `SpareUnused`.

**Cause.** A spare that sees no member rest or begin another run takes that for the end.

**Fix.** Open. None was tried.

**Test.** `test_a_spare_is_not_told_of_an_end_if_every_member_dies_between_two_runs`, which is expected to fail.
