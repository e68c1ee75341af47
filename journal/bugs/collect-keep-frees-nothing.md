# `schedule collect --keep N` freed nothing of a job with one unchanged group

Found by a tester, which is a model. [Sparing the previous versions](collect-keep-deletes-previous.md) had caused it.

**Cause.** They were spared before the groups that went with them were added. Every past submit shared the unchanged group's version, so all stayed.

**Fix.** They are added afterwards. They are a whole job already.

**Test.** `test_making_room_is_not_stopped_by_a_group_that_never_changes`.
