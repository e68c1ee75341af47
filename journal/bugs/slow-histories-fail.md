# A history on a very slow link that keeps breaking does not finish (open)

Found by the simulator, as seed 504081. The only way falls to 2.4 KB/s, and one write in 20 breaks its connection.

**Cause.** A window holds a second of the link's full rate, so its queue is 11 s long. A break frees the window while that queue is still there, so it
grows to 20 s, and no new connection gets through in time.

**Tried.** A window grows with the measured round trip, which we took for the cause. Limits on that changed nothing: the window was at its least, one frame of the largest size.

**Others.** History 2078 [had another cause](waiting-resends-crawl.md). In 331991 hundreds of tiny frames wait for each other while one write in 20 is damaged. It passed its limit until
[another fix](two-cuts-hide-the-way-round.md), and still has little margin.

**Test.** `test_a_history_whose_harmless_fault_still_fails_a_step` in `tests/simulation/test_histories.py`, which is expected to fail.
