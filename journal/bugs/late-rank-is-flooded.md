# A late rank was sent the same frames again and again

Found by a tester, a model that had written none of the code.

**How it showed.** While one rank was late, the others filled its port with frames that its agent refused. Another job's call of 1.2 s on that host failed after 29 s.

**Cause.** A host keeps 32 MiB of frames that come before their call. Senders repeated all refused frames every 0.3 s.

**Fix.** Refused frames wait for the go-ahead. A brief step gets none, so each step also sends one frame to that host now and then, and the pump sends the rest as soon as that one is taken (`protocol/send/refusals.py`). The hosts now send 4% of a port's rate while they wait, and the other job's calls take 1.1 to 1.3 s.

**Cost.** A brief step whose frames were refused may go on late by a quarter of its wait, and by at most 1 s. On links so slow that one frame of each waiting step takes over 10 ms, that grows to at most 4 s.

**Test.** `test_a_late_rank_is_not_sent_the_same_frames_again_and_again` in `tests/simulated/test_many_groups.py`.
