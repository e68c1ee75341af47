# The undo of a switch that 0.3.0 had drained did nothing

Found by a tester, a model that had written none of the code. It showed once any of the switch's links was missing from the stored list.

**Cause.** That release stored a switch as its links. Only a whole list was taken for the switch, and the undo of a later drain took links out of it.

**Fix.** The undo of a later drain leaves the list alone. The undo of a switch that is not drained by name takes out its links, as that release did.

**Test.** `test_an_earlier_releases_drain_of_a_switch_ends_with_its_own_undo_alone`.
