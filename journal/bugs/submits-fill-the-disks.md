# Submits filled the disks so far that no controller could restart

**Found by.** A model tester.

**How it showed.** A user submitted 14 large matrices to three controllers with 512 MiB each. After a restart none had the room to start etcd, so `schedule collect` could not run either.

**Cause.** Files could take all of the free space.

**Fix.** A replicated controller refuses a file that would leave it less than etcd needs to start again, counting what the running etcd will give back.

**Test.** `test_files_never_take_the_room_that_a_controller_needs_to_rejoin`.
