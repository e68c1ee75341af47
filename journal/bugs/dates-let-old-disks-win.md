# With clocks that had gone back, old disks outranked a restore

Found by a tester, a model that had written none of the code. The clocks were an hour ahead before a restore. Two old disks then won, and an acknowledged job was gone. One old disk kept all three
controllers down, which the release before had survived.

**Cause.** [An earlier fix](old-disks-outrank-restore.md) ordered two histories by their dates alone.

**Fix.** An era's token says whether a restore began it. Of two branches, the one with no restore since the fork is the one that was undone. If both or neither have one, the notes of
which `--data` folders were last used decide, and only then the dates. A new field of the era would have been dropped by controllers of the release before.

**Left.** Take two restores, clocks that went back between them, and no notes, as with a read-only folder. The disks are then exactly as if the restores had come in the other order,
so no rule is right for both. A test of that is expected to fail.

**Test.** `test_a_restore_supersedes_what_it_undid_whatever_the_clocks_said`.

**Cost.** If snapshots of all controllers undo a restore, and one disk of that restore later returns at a start of all, they refuse until it is emptied. Only dates tell that from this bug.
