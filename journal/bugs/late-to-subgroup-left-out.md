# A subgroup's reform dropped a rank that had yet to make it

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** The rank was 8 s late, and a host was killed meanwhile.

**Cause.** A reform looked for signs of life in that subgroup only.

**Fix.** The reform of a subgroup with no step waits for ranks that are alive in the launch and have not made it. Agents list
those that have made and closed it, so that these are not waited for.

**Test.** `a_rank_has_yet_to_make_a_subgroup_that_reforms` in `tests/client/simulation/test_programs.py`, which also catches the
bug when it is planted again.
