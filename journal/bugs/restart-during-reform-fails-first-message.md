# An orderly restart that overlaps a reform fails the next message

**Open.** A tester, which was a model that had written none of the code, found it. 0.3.0 has it too, and no fix has been tried.

**How it shows.** Four ranks alternate messages and a voluntary `reform()`, and one agent restarts in order. Its rank raises `the agent of
host h0 has restarted since the group formed`.

**Cause.** A guess: the reform is decided with the old agent, and the next one's refusal is not turned into a resumption.

**Test.** `test_restarts_among_reforms_fail_no_message` in `tests/client/test_restarts.py` is expected to fail, and did in two runs of six. Twelve seeds of the
client's simulator did not show it, nor did a restart while a rank waits in the reform.
