# One full disk kept two healthy controllers down

Found by a tester, a model that had written none of the code. Its copy was one commit ahead of theirs.

**Cause.** Only the furthest copy could found, and it had no room for etcd.

**Fix.** Any controller with room founds, from the records of the one in force. A controller now also starts on a disk with no free byte: its
certificates are in memory, and SQLite opens without its shared index.

**Test.** `test_a_full_disk_with_the_only_latest_copy_gives_it_to_the_others`.
