# Machines with one description became one host

Found by a tester, a model that had written none of the code. Four adapters described as `ibp12s0`, or `ubuntu`, were imported as one host with four
ports.

**Cause.** Descriptions of one word were left out of the check for shared names.

**Fix.** Two adapters with the same host and device are left out with a note, as is one that names only a device. Adapters that are joined with no
device's name to go by get a note.

**Cost.** One host whose adapters all have its bare name cannot be told from several, and is left out too.

**Test.** `test_machines_with_no_names_of_their_own_are_not_made_one` in `tests/model/test_nothing_dropped.py`.
