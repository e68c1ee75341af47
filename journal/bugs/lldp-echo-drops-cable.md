# A host's own echo cost it a cable

Found by a tester, a model that had written none of the code. The fix for ports with several neighbours had caused it.

**Cause.** An echo under the host's full name counted as a second neighbour.

**Fix.** Short names are compared.

**Test.** `test_a_host_may_have_a_chassis_id_for_each_port_and_hear_itself` in `tests/model/test_import_guesses.py`.
