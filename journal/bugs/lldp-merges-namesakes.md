# `import` merged namesakes in an LLDP dump

Found by a tester, a model that had written none of the code, by reading. Two hosts named `localhost` became one if their ports' names differed. And `leaf1.pod0` took `leaf1.pod1` for its own echo, which merged them with no note.

**Cause.** The fixes for hosts with several chassis ids and for echoes compared only short names, and ignored the domains of the files' names.

**Fix.** A name with no digit may be a default, so its chassis ids are one host only if that host's own file has the same cables. A file's domain counts, unless its cables show that it is the device that others heard. Every echo gets a note.

**Numbered names.** Two hosts with one numbered name and different ports still became one, with a note. Nothing in the switches' files tells them from one host,
so `import` now refuses them, unless the host's own file agrees or `--merge` names it.

**Not chosen.** Keeping them apart, which [splits a real host](lldp-splits-host.md). Comparing management addresses, which adapters may leave out and two hosts may share, as for a container bridge.
Taking `--hosts` for the operator's word, since it is also a filter.

**Cost.** A flag, for a host with a chassis id for each port and no file of its own.

**Tests.** In `tests/model/test_import_guesses.py`, `test_hosts_with_a_default_name_stay_apart_whatever_their_ports_are_called` and those after it, such as `test_hosts_with_one_numbered_name_are_not_merged_on_a_guess`.
