# A spine was dropped as the management network

Found by a tester, a model that had written none of the code. The management switch's own eth0 was plugged into it.

**Cause.** Any switch that served a management port was left out, whatever the file said.

**Fix.** A stated role holds. A guess needs the switch to serve more such ports than its neighbour does. A cable to a management port is never a link.

**Test.** `test_a_spine_stays_if_the_management_switch_is_plugged_into_it` in `tests/model/test_import_guesses.py`.
