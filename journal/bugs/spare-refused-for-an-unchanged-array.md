# A spare was refused for an array that no step had changed

Found by a tester, a model that had written none of the code. Release 0.5.0 did not have it.

**How it showed.** A global table was computed if there was no cache file, and otherwise mapped from that file. The spare found the file, and raised "is missing here". So it did for arrays in two unnamed modules of one class that each held the time.

**Cause.** An image has the elements of every reached array, and a load needed each one's path. A mapped file has none, and those modules' paths differ between processes.

**Open.** A try let a load pass over a missing array if no step had changed it and this process was given an equal one. A tester, a model that had written none of the code, gave the spare a writable mapped file on the testbed. Its later changes were in no image, so a second lost host gave wrong weights with no error, where the spare had been refused. The try was undone.

**Not built.** Leaving unchanged arrays out of the image. A spare would then keep its own values of an unseeded table.

**Test.** One case of `test_a_spare_may_map_a_file_that_equals_an_unchanged_table` in `tests/torch_backend/test_beside_the_state.py` is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `mapped_table` in `tests/torch_backend/job/habits.py` gives the same bits.
