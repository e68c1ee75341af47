# A second process for one rank ended every waiting spare

Found by a tester, a model that had written none of the code.

**How it showed.** A replacement waited as a spare, and the lost host came back too. All new processes of the launch were refused.

**Cause.** The rule against two launches under one name also applied to a launch that had formed.

**Fix.** A launch with spares gives out its ranks itself, so both processes wait as spares.

**Cost.** None.

**Test.** `test_two_new_processes_for_one_rank_both_become_spares` in `tests/client/simulation/test_who_goes_on.py`.
