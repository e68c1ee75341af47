# A short pause makes a job's data cross a link that it avoids

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, a pause of one host for 2 s put 8 to 12 MB on the avoided link.

**Cause.** After 0.5 s of silence, a channel may use any source port for 10 s, in case every allowed port leads over a dead link.

**Fix.** None has been tried. A channel could go back to its mask once an allowed port is answered.

**Test.** `test_a_pause_of_the_receiver_opens_no_port_that_leads_over_an_avoided_link` in `tests/pump/test_open_bugs.py`, which is expected to fail.
