# A new leader did not know who had died

Found by a tester, a model that had written none of the code.

**How it showed.** Two of three hosts crashed, and then the leader. Both hosts came back, but their new processes never counted.

**Cause.** Deaths were kept for one term.

**Fix.** A reform that has waited for a second stores its dead. Any later sign of life overrules the record.

**Cost.** One write in such a reform, and one more whenever its dead change.

**Test.** `test_deaths_that_one_leader_saw_count_under_the_next` in `tests/client/simulation/test_who_goes_on.py`.
