# A clock that was slewed by 500 ppm failed calls

A tester, which is a model, found it, with no other fault. That is the usual rate of `adjtime`. On static routes a call of 5 s grew to 25 s and then failed, and the healthy link was rated at 10%. Release 0.7.0 has it too.

**Cause.** A frame's queue is its one-way delay above the least that has been seen, and that floor may rise by only 100 ppm. The rest of the slew looked like a growing queue.

**Fix.** A slew lowers the floor of one direction as much as it should raise the other's. Their sum then falls below any real round trip, which needs no common clock.
When it does, by more than the time of 32 KiB, the other floor is raised until they sum to the least round trip. Connections and datagrams share this rule.
At 1,500 ppm, calls on real processes took 5.11 s at first and 5.20 s after 110 s.

**Not taken.** Letting floors rise ten times as fast would hide a standing queue ten times as soon, on every cluster.

**Cost.** A comparison for each answer. While a clock is slewed, a queue can be overstated by up to one idle round trip and those 32 KiB.

**Left.** A relay's own stamp has only one direction, so a relay whose clock is slewed may still have its leg's delay put on the wrong link. That is known only from reading.

**Test.** `test_steps_keep_their_time` in `tests/simulation/test_slewed_clock.py`.
