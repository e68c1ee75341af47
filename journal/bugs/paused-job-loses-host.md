# A paused job lost its host

Found by a tester, a model that had written none of the code. While its root was paused, `topology apply` and `drain` broke it unrefused.

**Cause.** Refusals looked only at groups heard from in the last 8 s.

**Fix.** They cover silent groups too, until a later generation comes, or the hosts that still speak hold no group of that launch.

**Cost.** If all of a job's hosts die, it needs `job remove` before they can be dropped.

**Test.** `test_a_paused_job_keeps_its_hosts_and_links` in `tests/control/test_operator.py`.
