# Two histories on links that keep breaking or damaging frames do not finish (open)

Found by the simulator. A third [had another cause](waiting-resends-crawl.md).

- **504081.** The only way falls to 2.4 KB/s, and one write in 20 breaks its connection. A window holds a second of its full rate, so its queue is 11 s long. A break frees the window while that queue is still there, so it
  grows to 20 s, and no new connection gets through in time.
- **331991.** One write in 20 is damaged, and the way round a cut has a round trip of 50 ms. Hundreds of tiny frames wait for each other, so the step passes its limit.
  It ends well if the damage stops after 10 s.

**Tried.** A window grows with the measured round trip, which we took for the cause. Limits on that changed nothing: the window was at its least, one frame of the largest size.

**Test.** `test_a_history_whose_harmless_fault_still_fails_a_step` in `tests/simulation/test_histories.py`, which is expected to fail.
