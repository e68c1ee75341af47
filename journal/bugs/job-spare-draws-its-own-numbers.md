# A spare's setup draws its own random numbers

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** The program seeded by `RANK` before `Job()`. A host that was lost in the setup, or a fall back to a checkpoint, gave other bits with no warning.

**Cause.** A rank's first generators travelled in its image, and there was none.

**Fix.** The supervisors exchange each rank's generators, threads and local rank before the first worker starts, and all keep all of them.

**Cost.** 10 KiB for each rank of the job, in each supervisor.

**Test.** `test_a_spare_sets_up_with_its_ranks_seed_and_threads` in `tests/torch_backend/job/test_effects.py`.
