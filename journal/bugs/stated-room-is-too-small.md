# etcd filled disks that had the room which the manual asked for

Found by a tester, a model that had written none of the code. With 175 MiB each and one controller down, the service stopped after 1,471 revocations.

**Cause.** etcd takes a third log file before it drops one, and its history was bounded in revisions and not in bytes.

**Fix.** History is compacted after 4 MiB, and logs are released eight times as often. etcd deletes them only every 30 s, so a burst can still fill a small disk. The controllers then
[recover by themselves](mended-disk-never-rejoins.md) with empty logs. The manual asks for 512 MiB.

**Test.** `test_a_mended_disk_rejoins_while_another_controller_is_down`.
