# A root that kept stalling never said `late`

Found by a tester, a model that had written none of the code. It was paused for 1 s in every 2.

**Cause.** After each stall it judged nobody for 1.5 s.

**Fix.** [That time is halved](waking-agent-restarts-30s.md) at each stall in a row.

**Test.** `test_a_root_that_keeps_stalling_says_who_is_late` in `tests/simulation/test_one_deadline.py`.
