# Of two restores, the disks of the first could outrank the second

Found by the model that wrote [the earlier fix](dates-let-old-disks-win.md), in a test. It takes a read-only folder, and clocks that went back between the restores.

**Cause.** Dates decided, since the disks are otherwise as if the restores had come in the other order.

**Fix.** No order can be right, so the controllers refuse until the wrong disks are emptied.

**Test.** `test_with_no_notes_neither_of_two_restores_outranks_the_other_whatever_the_clocks_said`. It replaces a test that demanded the right order, which by symmetry nothing can pass.

**Cost.** With a read-only folder, even one disk of another restore makes the controllers refuse, if it is there when all of them start. While the rest are running it rejoins as before.

**Closed.** A restore [lists the eras that it overrules](../one-history.md), so no date or note is needed. `test_most_disks_outvote_one_of_an_earlier_restore`.
