# A `Job`'s trial stops a healthy job that has no controller

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** The lone controller died before the fifth step. The job stood still, and then raised with its state lost.

**Cause.** A trial is a new launch, which needs a controller. One that could not run led to a real resume, which needs one too.

**Fix.** There is no trial by default. One that cannot run brings a warning, and the real worker goes on.

**Cost.** A trial that cannot run checks nothing.

**Test.** `test_with_no_fault_each_step_is_made_once` in `tests/torch_backend/job/test_effects.py`, and the case `holds_a_port` in `tests/torch_backend/job/test_programs.py`.
