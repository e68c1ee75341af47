# A call that had given way never went on

Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, a call planned for 0.32 s failed at 28 s, after a call with `priority=1` had passed it.

**Cause.** A flow works out when its next frame has its turn by dividing by its step's speed. A step that gives way has a speed of one millionth, so the flow slept for hours, and raising the speed did not wake it. A flow that began at that speed also took its window from it.

**Fix.** `pump_pace` wakes the flow if the speed has risen over four times, and sizes its window anew if it is over 16 times the first. `Sending.hold` also sets the pace before it ends a halt. Waking at every change of pace was tried first. Beside a slow uplink whose switches ignore ports, that made steps slower in about half of the seeds.

**Cost.** None. Simulated steps that are never held take exactly the times that they took.

**Test.** `test_a_step_that_stood_still_goes_on_once_its_pace_is_raised` in `tests/pump/test_datagrams.py`.
