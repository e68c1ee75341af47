# A subgroup's message fails without the dead host in its fields

Found by a tester, a model. Under `run`, a rank waited in a subgroup for a rank that met a death in the whole group. Its error's text named the host, but `hosts` was empty.

**Cause.** `run` aborted the messages and closed the subgroups with words alone.

**Fix.** Both pass on the group's cause.

**Test.** `test_a_subgroups_message_names_the_host_whose_death_is_passed_on`.
