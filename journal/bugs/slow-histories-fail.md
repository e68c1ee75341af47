# Two histories on very slow links do not finish

**Open.** Found by the simulator.

- **504081.** The only way runs at 1.4 KB/s, and one write in 20 breaks its connection. From the fifth second no frame gets across, though heartbeats do.
  No deadline can mend that.
- **2078, with gateways.** After a relay has died, the last 6% of a reduce-scatter moves at 0.04% a second, though the queues are empty. The step used to fail at 52 s.
  It is now [spared](starved-connection-fails-late.md), but is still moving when the history ends at 120 s. Why repair is so slow there has not been found.

**Test.** `test_a_history_whose_harmless_fault_still_fails_a_step` in `tests/simulation/test_histories.py`, which is expected to fail.
