# Unseeded noise hides that a resumed job has begun its data again

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With an unnamed iterator and unseeded augmentation, a tenth of the samples were never used with no fault, and half after one kill. There was only a warning.

**Cause.** Three tries that all differ show nothing, and the job went on from the last. The default trial caused such a resume by itself.

**Fix.** A trial never replaces a good worker. If the training does not repeat, the loop has an unnamed iterator, and the program has never read `job.step`, the job stops and names the iterator. To stop every job that does not repeat would end programs that the manual allows.

**Cost.** A program that reads `job.step` for another purpose, and has both mistakes, still gets only the warning.

**Test.** `test_noise_does_not_hide_data_that_has_begun_again` in `tests/torch_backend/job/test_effects.py`.
