# `import` split a host that has a chassis id for each port

Found by a tester, a model that had written none of the code. The fix for merged switches had caused it.

**Cause.** Two chassis ids always meant two devices.

**Fix.** They are one host, with a note, if no port's name repeats and none is a switch's. That [now needs the host's own file, or `--merge`](lldp-merges-namesakes.md).

**Test.** `test_a_host_may_have_a_chassis_id_for_each_port_and_hear_itself` in `tests/model/test_import_guesses.py`.
