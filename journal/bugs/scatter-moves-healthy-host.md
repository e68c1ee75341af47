# One rank that sends to all others gets healthy links rated slow, and a healthy host moved

Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches and with no fault, one rank sent 240 KiB to each of seven others in every step. Healthy links were rated at 11 to 20%, and after about 30 s a healthy host's rank went to the spare.

**Cause.** From reading: the later receivers' units always wait longer at the sender's full port. The ratings take off only that port's mean wait, and blame the rest on the receivers' links.

**Fix.** None was aimed at it. Since [brief steps' windows](../every-byte-passes-a-window.md) open less beside each other, the simulated case rates no link slow, at any of four slowdowns. The ratings themselves are unchanged. The test has the wrong ratings and not the move, and uses groups of two in place of messages.

**Test.** `test_one_host_that_sends_to_all_others_in_turn_gets_no_healthy_link_rated_slow` in `tests/simulated/test_forbidden_links.py`.
