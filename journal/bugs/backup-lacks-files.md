# A ready controller's backup listed files that it lacked

Found by a tester, a model that had written none of the code. Restored, the cluster never served, since the topology's file was among them.

**Cause.** Records were copied first, and files fetched in the background.

**Fix.** A follower fetches a file before it copies the commit that lists it, so a disk is whole at every moment. Only a file that no working
controller has is excused. A controller that stops in order catches up first.

**Test.** `test_a_disk_has_every_file_that_it_lists_whenever_it_is_stopped`, and `tests/storage/test_following.py`.

**Cost.** A controller that missed a large file counts towards no majority until it has it. A stop may take a second longer.
