# A killed worker leaves its loader's processes behind

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A trial's `DataLoader` workers were still there 25 s later, and so were those of each resume.

**Cause.** The supervisor killed only the worker itself.

**Fix.** The template adopts a worker's orphans, and kills them before it reports the worker's death. It leaves one that has a session of its own, and `multiprocessing`'s tracker of resources.

**Cost.** An upload that runs in a child process is killed with its worker, unless it has detached itself.

**Test.** `test_a_killed_worker_leaves_no_process` in `tests/torch_backend/job/test_forked.py`.
