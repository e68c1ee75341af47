# After an upgrade that was undone, sound stores counted as damaged

Found by a tester, a model that had written none of the code. Two of three controllers were upgraded and put back. After a power loss this release refused
both of their disks, and advised emptying them. It was a regression of [the mark of an orderly stop](restore-over-a-crash.md).

**Cause.** 0.3.0 never removes that mark, so its own log beside it was taken for another store's.

**Fix.** A log in which an earlier release wrote last, and so broke the seal, is the file's own. It is read without being applied, so a refusal still changes nothing.

**Cost.** A backup that is copied over what a crash of 0.3.0 left is not noticed, as in 0.3.0.

**Test.** `test_and_may_crash_there_with_the_mark_of_an_orderly_stop` in `tests/storage/test_damage.py`.
