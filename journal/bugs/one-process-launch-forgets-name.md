# A launch of one process ignored its name

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** Started again under `TIMEWEAVE_LAUNCH`, it was no newcomer, skipped its checkpoint, and began at step 0.

**Cause.** A process that held every rank always drew a random name.

**Fix.** It takes `TIMEWEAVE_LAUNCH`, unless the environment's size shows that it is one rank of a larger launch making a group of
its own. Names from a master's address are still not used, since lone programs share the default port freely.

**Test.** `test_a_launch_of_one_process_has_the_name_that_it_was_given` in `tests/client/test_reform_rules.py`.

**Cost.** Two such programs with one name now run one after the other.
