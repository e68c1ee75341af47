# An open receive hid that a send counted

Found by a tester, a model that had written none of the code. The send was repeated, and arrived twice.

**Cause.** `counted` was about the lowest-numbered transfer that had failed, which was the receive that nobody waited for.

**Fix.** It is about the first transfer whose error the program met.

**Test.** `senders_also_have_a_receive_open` in `tests/client/simulation/test_messages.py`.
