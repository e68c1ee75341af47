# A reused name got the old launch's error

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** After 4,400 other launches, a name's record had gone. Its next launch had the same membership as the first, so
the agents answered with that one's verdict.

**Cause.** A launch was known only by its name and generation.

**Fix.** Each launch has a random id, which is in its membership, its subgroups' names and its ranks' requests. A record that goes
leaves a trace (`control/groups/membership/archive.py`), so a later launch is still all newcomers, and its steps still jump.

**Test.** `a_name_is_used_again_on_an_empty_store` in `tests/client/simulation/test_programs.py`, which also catches the bug when
it is planted again. Also `test_a_name_whose_record_has_gone_is_still_known_in_a_later_term` in
`tests/client/test_reform_rules.py`.

**Cost.** About 20 bytes in the store for each of the last million launches, which a new leader reads once. An older name is a new
one.
