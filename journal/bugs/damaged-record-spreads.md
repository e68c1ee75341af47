# One flipped bit deleted a schedule from all three disks

Found by a tester, a model that had written none of the code. One bit in one disk's listing of a file, and a power loss, swept the file everywhere. In
a job's record, no controller could lead again.

**Cause.** SQLite checks its structure but not its rows. The founder was chosen by revision, and overwrote the good copies.

**Fix.** A seal covers every record, the revision and the promise (`sealed_file.py`). It is an XOR of row hashes, so a commit pays only for what it
changes. The file is read once and answers come from memory, so later rot changes none. It is read again every five minutes and at a stop, and
rewritten from memory if need be. A damaged copy counts as empty, and is set aside with links to its files. If no sound copy is left, or most are
damaged, nothing is founded.

SQLite takes a damaged frame of its log for the log's end, and opens at an earlier state that is sealed too. To replicas that is an old disk. A lone
controller keeps its last revision in a file beside the log, and refuses.

Files of earlier releases have no seal, and get one with their first commit. Among such copies at one revision, the commonest wins.

**Test.** `tests/storage/test_damage.py`, and the seeded `test_damaged_aged_swapped_and_restored_disks_lose_nothing`.

**Cost.** Every controller holds the records in memory. A lone controller with one bad bit now exits, where it might have gone on wrongly.
