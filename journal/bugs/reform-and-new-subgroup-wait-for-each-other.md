# A reform and a new subgroup waited for each other

The simulator found it, in story 21 of `tests/client/simulation/elastic.py`.

**How it showed.** One rank raised in a step from which the others returned. They made the next step's subgroup and waited for it
there, while it waited for them in `reform()`, until the arrival timeout.

**Cause.** Nothing said that the rank would never make that subgroup.

**Fix.** A reform's request lists the rank's unused subgroups. The signs of life of the others name those that they wait in, and
the answer says which will never be made.

**Test.** `a_rank_reforms_in_place_of_making_a_subgroup` in `tests/client/simulation/test_programs.py`, which also catches the bug
when it is planted again.

**What is left.** A rank that has made the subgroup may still call in it, so it is only late there. The manual says to close it
first.

**Again.** Story 1174 showed the same with a subgroup that had failed on that rank alone, while the others waited to resume it.
The request now lists only those in which the rank may yet call.
