# A dump's unreadable lines were dropped in silence

Found by a tester, a model that had written none of the code. A dump saved through `grep --color` lost its cables between switches.

**Cause.** Any line that did not start like a node or a port was skipped.

**Fix.** Colours are taken off. A line that tells of a node or a port and cannot be read is an error, and other skipped text gets a note.

**Test.** `test_no_line_about_a_node_or_a_port_is_skipped` in `tests/model/test_nothing_dropped.py`.
