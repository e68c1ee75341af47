# Unseeded noise hides that a resumed job has begun its data again

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With an unnamed iterator and unseeded augmentation, a tenth of the samples were never used with no fault, and half after one kill. There was only a warning.

**Cause.** Three tries that all differ show nothing, and the job went on from the last. The default trial caused such a resume by itself.

**Fix.** A trial never replaces a good worker. If the training does not repeat, and the loop has an unnamed iterator that has more items left than it had or whose program has never read `job.step`, the job stops and names the iterator. To stop every job that does not repeat would end programs that the manual allows.

**Cost.** A generator cannot tell how much it has left. With one of those, a program that reads `job.step` for another purpose still gets only the warning. That case is open.

**Test.** `test_noise_does_not_hide_data_that_has_begun_again` in `tests/torch_backend/job/test_effects.py`. `test_noise_does_not_hide_a_generator_that_has_begun_again` there is expected to fail.
