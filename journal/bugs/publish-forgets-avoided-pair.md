# A publish made a job forget the cables that it would avoid later

Suspected by a tester, a model that had written none of the code, and then shown on a controller.

**Seen.** A job avoided every cable between two switches, and was given a file that `plan` had made with the same limit. A topology added a cable there, and the job's next plan used it.

**Cause.** A file lists links, and its workload replaced the job's. A cable that was away at the time was forgotten likewise.

**Fix.** The job keeps each of its entries that the file obeys.

**Limit.** A job that a publish creates has only the file's list.

**Test.** `test_a_job_keeps_the_entries_that_its_published_file_obeys` in `tests/control/test_recabling.py`.
