# A reform admitted a host that was cut off

Found by a tester, a model that had written none of the code. Going on took 28 s. The same rule left out half of a group whose split had
healed.

**Cause.** A reform knew only what errors had blamed, 20 s before.

**Fix.** After a loss or any blame, and before an admission, every host pings one of them (`control/groups/membership/reachability.py`). Its own answer
decides whether it stays. One that gives none is judged by the blame.

**Test.** `a_cut_heals_before_the_reform` in `tests/client/simulation/test_messages.py`, and `tests/client/test_muster.py`.

**Rejected.** Having each host ping a few others, and taking the largest component: with many hosts lost, a sparse graph falls apart by
chance. **Cost.** One more request from each rank in such a reform, and up to 4 s if a host that has come is cut off. A host whose way round
takes longer to find is left out. A simulated story had used a cut link to keep a verdict from a busy rank; it now heals that link before
the rank reforms.
