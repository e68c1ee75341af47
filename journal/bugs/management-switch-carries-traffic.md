# A second management switch joined the fabric

Found by a tester, a model that had written none of the code. The fix for a dropped spine had caused it.

**Cause.** Of two switches that serve each other's management ports, only the one that serves more was left out.

**Fix.** So is the other, unless it has a cable to a port of the fabric.

**Test.** `test_two_management_switches_may_serve_each_other` in `tests/model/test_import_guesses.py`.
