# A step of the wall clock misdated datagrams

A lead of a tester, a model, by reading. No failed call was traced to it.

**Cause.** The kernel stamps arrivals by the wall clock. A datagram that waited while that was set an hour on seemed an hour old.

**Fix.** Datagrams are dated by the function that dates frames, which believes no age over a minute. A smaller step still makes the
datagrams that wait at that moment look late.

**Test.** `test_a_step_of_the_wall_clock_misdates_no_datagram` in `tests/agent/test_packets.py`. Its smaller step is expected to fail.
