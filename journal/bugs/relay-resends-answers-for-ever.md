# A relay resent answers for ever

Found by a tester, a model that had written none of the code.

**How it showed.** After one pause, a relay sent 8,000 to 18,000 datagrams a second with no job running, and was called sick.

**Cause.** The sender had forgotten the channel, and dropped its pieces, but still echoed its scouts. An echo ended the silence by which the relay would have given up.

**Fix.** A host echoes no scout of a channel that it opened and has forgotten. And a message that has been tried eight times, with no piece through for 10 s, ends its channel whatever scouts say.

**Cost.** One reading of the clock for each burst.

**Test.** `test_a_relay_stops_answering_a_sender_that_has_restarted` and `test_a_relay_gives_up_a_frame_of_which_nothing_arrives` in `tests/pump/test_narrow_paths.py`.
