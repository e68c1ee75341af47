# A trouble that was over made a later pause fail the call

Found by a tester, a model that had written none of the code. A port was slow for 13 s of an all-reduce's first step, and healed.
A pause of 11.5 s in the second step then failed the call at 26 s. A restart in place of the slow port did the same. 0.3.0 was right.

**Cause.** Any lack of progress soon after a step moved again was dated from the call's start, though a pause explained it.

**Fix.** The old date passes only to a step that trickles, or whose frames go unanswered, for 3 s while every host is heard. That must then last 8 s,
as far as the 30 s allow.

**Failed try.** Behind a crawling port, messages come seconds apart, and each gap passed for a pause. A gap is now excused only while no long queue has been measured.

**Tests.** `test_a_restart_that_is_over_does_not_make_a_later_pause_fatal` in `tests/simulation/test_one_deadline.py`, and
`test_a_port_that_has_healed_does_not_make_a_pause_in_the_next_step_fatal` in `test_healing.py`.
