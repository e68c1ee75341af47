# A receive into some fields of records blocked a send of the others

A tester, which was a model, found it before release. 0.5.0 was right. Both messages failed after 30 s, with no fault.

**Cause.** Messages had been put under the guard on buffers. It asked numpy, for which a view of some fields owns whole records.

**Fix.** Where records overlap, their fields are compared. The same goes for the marking of outputs, the outputs of a process's ranks, and the failed calls of closed groups.

**Test.** `test_a_receive_into_some_fields_holds_up_no_send_of_the_others` in `tests/client/simulation/test_buffers.py`.
