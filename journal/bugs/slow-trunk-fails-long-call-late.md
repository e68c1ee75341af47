# A crawling trunk fails a long call after 31 to 42 s

Found by a tester, a model that had written none of the code. 0.5.0 has it too.

**How it shows.** A trunk keeps 3.5% from the start of an all-to-all that is planned for 19 s. In about half of the runs on real processes, the error comes late.

**Likely cause.** The 24 s in which a host gets no data through count from that connection's starving, and not from the slowing. It was not traced, and no fix was tried.

**Test.** `test_a_long_call_across_a_crawling_trunk_fails_in_time` in `tests/simulation/test_one_deadline.py` is expected to fail. It has a queue of 16 KiB. With the tester's 64 KiB, eight simulated courses all failed in time.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
