# A healthy port was rated slow after a cut elsewhere

`test_a_cut_link_is_still_found_among_other_jobs_frames` showed it at ddf5696, on each of three seeds. That commit only changed some datagrams, and later ones hid it again.

**Cause.** After the cut, a step ran past its timetable, so no pace asked anything of any link. Its last frames waited at two full uplinks, and all then crossed one port,
which so had only late frames and carried half its rate. A link that no pace fills is blamed only below 40% of its rate, but a link that seemed to have a long queue was exempt.

**Fix.** That exemption holds only while a pace offers the link something. With that line alone, ddf5696 names the cut cable and no other.

**Test.** `tests/protocol/test_unpaced_links.py`, on made-up reports, since none of 34 other cuts in the simulator drew the case again.

**Cost.** A deep link at 40 to 96% is not rated while a step is past its timetable, but in the next step. A healthy port that then carries under 40% can still be blamed.
