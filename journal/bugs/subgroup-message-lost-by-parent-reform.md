# A subgroup's message was lost when its parent reformed

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** A send returned, and its message was set aside for a later receive. After a fault, the ranks closed the subgroup and
reformed its parent, as the manual says. `unreceived` was empty.

**Cause.** A reform handed over only its own group's messages.

**Fix.** A closed subgroup leaves its messages to the next reform of any parent, which hands them over and settles those in doubt. Since
one end may reform the subgroup and the other only a parent, a subgroup's route has its verdict stored in
[its own record](parent-overrules-subgroup-reform.md). A subgroup that is still open keeps its messages for its own reform.

**A bug that it caused.** At first every closed subgroup did so. A tester found that a program which takes only the first of several answers then
grew without bound, and was later handed them as its parent's. So each message names its subgroup. Keeping them only if there had been a failure
by the close lost messages again, where the error had come in a sibling. Now a subgroup that closes in order keeps them until the program goes on. Handing those over only after a failure lost them a third time, since
a rank that was a bystander cannot tell that there was one. And handing them over in every reform gave a program that replays `unreceived` in the
parent a wrong message. So they have a field of their own, `unreceived_in_subgroups`, and `unreceived` means what it did in 0.3.0.

**Cost.** A write to the store for each of a subgroup's routes in doubt. A message that nobody received stays in memory until a parent reforms.

**Test.** `test_a_parents_reform_hands_over_what_is_left_in_a_closed_subgroup` and `test_a_subgroups_message_in_doubt_has_one_verdict` in
`tests/client/simulation/test_one_verdict.py`.
