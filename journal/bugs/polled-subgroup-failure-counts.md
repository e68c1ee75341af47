# A parent's reform said `counted` of a subgroup's failure that the program had polled

A test found it that tries every order of up to two errors against the manual's rule.

**Cause.** A group's own errors and its subgroups' were kept in two tables, with two sets of rules. The second had no polled errors, no threads, and did not put collectives before messages.

**Fix.** There is one table, and one rule, which `client/session/errors_met.py` states.

**Test.** `tests/client/simulation/counted.py`, of which `test_counted.py` runs a sample.
