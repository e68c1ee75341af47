# A message was dropped if its receiver closed the subgroup and made another

A tester, which was a model, showed it with a frozen host. The send had returned, and the receiver's reform handed over nothing.

**Cause.** To bound memory, [an earlier fix](subgroup-message-lost-by-parent-reform.md) took a new subgroup to mean that the program had done with the old one's messages, unless it knew of a failure.
A frozen host is a failure that nobody knows of for 20 s.

**Fix.** They are kept until a parent reforms, so `close` no longer asks whether anything has failed. A reform that is interrupted passes its messages on to the next.
A rank that leaves its launch with such messages logs a warning.

**Cost.** A program that leaves messages unreceived in one subgroup after another, and never reforms, keeps them all, as it would in a single group.

**Test.** `test_a_parents_reform_hands_over_what_is_left_in_a_closed_subgroup[subgroup]` in `tests/client/simulation/test_one_verdict.py`, which used to expect the loss.
