# An orderly restart that overlapped a reform failed the next message

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** Ranks alternated messages and a voluntary `reform()`, and one agent restarted in order. In about one run of four, its rank raised `the agent of
host h0 has restarted since the group formed`.

**Cause.** A new route resumes if its parent is resuming, or cannot since a rank has left. It looked at the second, waited 0.1 s, and looked at the first. A parent that
heard of the departure meanwhile was neither.

**Wrong guess.** That the reform had been decided with the old agent. A log of each such decision showed the cause.

**Fix.** Both are looked at after the wait, in the order in which they follow each other.

**Test.** `test_a_first_message_outlasts_a_restart_though_its_group_cannot_resume` in `tests/client/simulation/test_resuming.py`.
`test_restarts_among_reforms_fail_no_message` then passed 24 times of 24.
