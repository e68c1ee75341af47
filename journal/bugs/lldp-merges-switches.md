# `import` merged switches that LLDP tells apart

Found by a tester, a model that had written none of the code. `leaf1.pod0` and `leaf1.pod1`, or two leaves with a default name, became one switch.

**Cause.** A neighbour was known by its name up to the first dot.

**Fix.** It is known by its system name and chassis id. Namesakes get longer names and a note. A file that could be from either is refused.

**Test.** `test_neighbours_that_share_a_name_stay_apart` in `tests/model/test_import_guesses.py`.
