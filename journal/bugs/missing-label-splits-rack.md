# A node with no region got a rack of its own

Found by a tester, a model that had written none of the code. No note named it.

**Cause.** A missing label was skipped, so the node's path began a tier lower.

**Fix.** It takes the one whole place that its other labels match. Either way a note names it.

**Test.** `test_a_node_that_lacks_a_label_joins_its_rack_or_is_named` in `tests/model/test_import_guesses.py`.
