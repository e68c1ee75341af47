# A superseded launch went on if the controller restarted before it was told

A fix caused it, and no release had it. Found by a tester, a model that had written none of the code.

**How it showed.** Both launches stepped for good, and `launches` listed only one.

**Cause.** Only a current record could end a generation, and one with no members never becomes current.

**Fix.** The record names the launch that it has ended, which is told in any epoch.

**Test.** One case of `test_a_launch_that_was_cut_off_ends_once_it_hears_that_its_job_was_launched_again` in `tests/client/simulation/test_who_goes_on.py`.
