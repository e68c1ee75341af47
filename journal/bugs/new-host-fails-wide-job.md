# Adding a host failed a job of over 64 hosts

A tester, which is a model, found it. Within 7 s of the `topology apply`, every rank raised "could not go on: KeyError".

**Cause.** A tree's version keeps its name in a new wiring, so the C's shapes of the old wiring passed for sound. Their review then looked up a fabric that had been forgotten.

**Fix.** A shape asks its own sender whether that is retired, and a tree's shape must be of its group's present wiring. Path numbers are kept for one version on one net.

**Cost.** Two steps in Python after a change.

**Tests.** `test_a_tree_in_c_moves_to_a_new_wiring`, and the tree's case of `test_a_thousand_changes_fail_no_call_and_leave_one_net`.
