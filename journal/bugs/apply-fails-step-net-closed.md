# `topology apply` ended a job with "the net is closed"

A tester, which is a model, found it, after 96 and 360 applies with no fault.

**Cause.** A sweep closed the net between a step's confirmation and its return. The agent then read that net, to learn the call's shape for the C.

**Fix.** A retired net teaches no shape ([the rules](../nets-and-addresses.md)). The same script then went through 875 applies.

**Cost.** One more step in Python after a change.

**Test.** `test_a_thousand_changes_fail_no_call_and_leave_one_net`.
