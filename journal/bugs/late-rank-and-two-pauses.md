# Two pauses, 2 s apart, failed a call that waited for a late rank

A tester, which was a model, showed it with pauses of 14 s of the root and of the late host.

**Cause.** Only proof that a rank is late starts a short call's timer again, and a proof takes two answers. The root asked once a second, and not at all for 1.5 s after it woke.

**Fix.** It asks four times a second during a silence and for 3 s after it, and as soon as it wakes. No timer has changed.

**Cost.** More questions to the hosts that have not called, while one is silent. Pauses with under about 2 s between them still count as one, since no proof may fit there.

**Test.** `test_two_pauses_while_a_rank_is_late_cost_only_time` in `tests/simulation/test_one_timer.py`.
