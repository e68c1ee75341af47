# Tests that were expected to fail excused worse failures too

A model found it as it read each mark beside the error that its test raised.

**Cause.** A simulation raises one class for a failed step, a hang and wrong bytes, and many marks took that class or any error. Tests of late errors stopped at the deadline, so no error at all would have passed too.

**Fix.** `still_open` in `tests/open_bugs.py` also matches the error's words. Such tests now run to the end, and check the outcome before its time. None had hidden a worse failure.
