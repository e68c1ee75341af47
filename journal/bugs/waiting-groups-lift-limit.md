# Groups that only wait lift another's limit

Found by a tester, a model. Eight subgroups waited for a late rank. A call of 0.7 s whose link fell to 0.8% then ran for 97 s with no error.

**Cause.** A step's planned time was multiplied by all of its host's paced steps, even those that could not move.

**Fix.** A step counts from the root's go-ahead until it has nothing more to send or receive on that host (`protocol/send/crowd.py`).

**Wrong turn.** The limit was also multiplied by the step's speed alone over its advised speed, for links that it shares between switches. But advice slows a lone step up to tenfold to drain a
queue, and the call then ran for 162 s. Only the part beyond tenfold counts now.

**Test.** `test_steps_that_only_wait_for_a_late_rank_lift_no_limit` in `tests/simulation/test_shared_links.py`.
