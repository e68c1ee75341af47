# One pause of 14 s failed a step of 7 s

Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, the step failed as too slow, and the error named healthy links.

**Cause.** There were two. Receipts that had waited out the pause counted as round trips, and the flow's pace is one window in a round trip. And after 4 s of silence, senders moved all frames for the paused host onto a relay, where they stayed. All of them then crossed that one relay's port. With only the first cause mended, paused steps took 23 to 25 s, and two runs of two still had a failure.

**Fix.** A round trip counts at most 0.2 s of the time for which either host held a datagram. A mean round trip of over 1 s is dropped when a far shorter one is seen, since a paused virtual machine's kernel cannot say that it held anything. Frames wait on a silent direct path, which costs nothing, and move to a relay only as fast as the relay's answers allow. Paused steps now take 22 to 25 s, of which step and pause are 20.7.

**Cost.** A host that is always over 0.2 s late may be sent needless repeats.

**Test.** `test_a_host_that_stood_still_goes_on_at_its_old_pace` in `tests/pump/test_narrow_paths.py`, and `test_frames_for_a_silent_host_do_not_all_leave_for_a_relay` in `tests/simulated/test_silent_hosts.py`.
