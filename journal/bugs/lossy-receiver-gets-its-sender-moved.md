# A lossy cable on a host that mostly receives gets its healthy sender moved

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** The last host of a pipeline lost a tenth of its packets. The host before it was moved to the spare for lost packets, and the bad host stayed.

**Cause.** The pump counts a loss by the sender's own address, wherever it happened, and the controllers take that for the sender's sickness.

**Fix.** None has been tried. The controllers cannot mend it alone, since no count says where the packets were going.

**Test.** `test_packets_that_a_receiver_loses_are_not_charged_to_their_sender_alone` in `tests/agent/test_lost_packets.py`, which is expected to fail.
