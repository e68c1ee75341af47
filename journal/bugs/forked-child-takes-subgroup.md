# A forked child took its parent's seat

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A child's `subgroup()` got the parent's place, and a peer's sum of 1 and 1 was 1001. Its `reform()` cost the
parents their group.

**Cause.** Only calls checked for a fork, by whether the group's thread was alive. These two open a new connection and thread.

**Fix.** Both compare the process id first.

**Test.** `test_a_forked_child_takes_no_seat` in `tests/client/test_reform_rules.py`.
