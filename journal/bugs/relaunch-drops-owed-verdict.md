# A relaunch forgot the verdict of a message

A model found it by reading, and showed it on the rules alone.

**How it showed.** A rank was left out with a message in doubt. The others then ended and started again, and it was admitted with them. It was told what it had
seen itself, and not what the other end had been told.

**Cause.** A new launch dropped the verdicts that were owed, though a rank that was left out can be in one.

**Fix.** They are kept until that rank has entered, as in a reform.

**Test.** `test_a_rank_that_enters_a_new_launch_is_told_the_verdict_that_it_is_owed` in `tests/client/test_reform_rules.py`.
