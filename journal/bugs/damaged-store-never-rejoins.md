# A bad bit in a header made a controller exit at every start

Found by a tester, a model that had written none of the code. It showed for the write version, the schema's format, and a table's or a column's name.

**Cause.** Only some of SQLite's errors counted as damage.

**Fix.** The list is now of the errors that are *not* damage: full, busy, no permission and the like. The schema must be exactly a known one. A write
that finds damage rewrites the file from memory.

**Test.** `test_a_replica_sets_a_damaged_store_aside_with_its_files_and_is_refilled`.
