# One agent's restart overwhelmed a job with 300 idle subgroups

A tester, which was a model that had written none of the code, found it.

**How it showed.** The machine's load rose to about 500, and the job had not finished after 240 s.

**Cause.** Every subgroup resumed at once, each on a thread of its own, and asked again twice a second. So many threads spent their time
on Python's lock, and then requests timed out and were repeated. The leader also looked at every meeting 50 times a second, and each look
scanned every host's list of places. `Node._busy_in` was quadratic too, but no part of this.

**Fix.** A process resumes its idle subgroups eight at a time, in the order of their names, so that all ranks work on the same ones
(`client/session/turns.py`). One that has a call, or has just stepped, does not wait. The leader looks at a quiet meeting less often the more there are.
With 8 hosts on 4 shared cores, the job's calls now paused for 2.6 s, and all 300 had stepped again after 18 s.

**A failed try.** Spacing each process's requests by 10 ms was enough for 4 hosts. With 8, the cores were still full, and nothing had formed after 69 s.

**A bug that it caused.** A tester found that routes which only listen, and so wait for long, kept their places for good. Later ones then never
resumed, and failed once no controller answered. One with a call now makes room at once, and an idle one after a second or more.

**Cost.** Idle subgroups resume some seconds later, or minutes if hundreds lack a busy rank, and need a controller until then.

**Test.** `test_idle_subgroups_resume_a_few_at_a_time` and the tests after it, in `tests/client/simulation/test_resuming.py`.
