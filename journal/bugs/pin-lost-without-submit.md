# A pin was lost though nobody submitted

Found by a tester, a model that had written none of the code. An unrelated `topology apply`, or the end of a drain, unpinned a job for good.

**Cause.** A pin held only on the very file, and the very open links, of the moment that it was made.

**Fix.** A worker verifies the pinned schedule on each new topology, and renumbers it if the wiring differs. It is set aside only while a link that it
uses is slower, closed or gone. Stored pins are read as they are, so one that was lost comes back.

**Not chosen.** Running the old version on its old wiring would keep its name, but its groups' link reports and drains are in the new numbers. So a
renumbered pin has a new version.

**Test.** `test_random_commands_leave_what_the_operator_said` in `tests/control/test_operator.py`.
