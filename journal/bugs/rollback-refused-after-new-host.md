# After a new wiring, every rollback was refused

Found by a tester, a model that had written none of the code. The manual lets a job return to its version from before a `topology apply`.

**Cause.** A rollback was checked as an upload, which must be for the present wiring.

**Fix.** It is first carried over as a pin is. The topology that each stored version was planned on is kept for that.

**Test.** `test_a_job_returns_to_its_version_from_before_a_new_wiring` in `tests/control/test_rollback.py`.

**Two more,** which the tester suspected, each have a test there. A version for links that had proved faster than the file's rates was refused as invalid: a stored one
now keeps its rates, unless the file's have since been lowered. And during an unanswered submit, `rollback JOB` went back two versions.
