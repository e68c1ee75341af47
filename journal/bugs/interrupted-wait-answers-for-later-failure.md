# An interrupted wait answered for a failure many steps later

A tester, which was a model that had written none of the code, found it. 0.3.0 was right.

**Cause.** A wait that was interrupted after its call had ended left the group whole, but was noted as the first error. `counted` was then true for any later one.

**Fix.** The note goes once the program has seen the call succeed, or has started another. [At first](interrupted-wait-now-forgotten.md) none was made.

**Wrong guess.** Breaking the group would not have been enough: the program waits again, goes on, and meets the error in its next call.

**Test.** `test_an_interrupted_wait_of_a_call_that_returned_hides_no_later_failure` in `tests/client/test_interrupted_waits.py`.
