# `launches` never marked a plain launch as ended

A tester, which is a model, gave this as a lead.

**Cause.** Only `run` announces an end.

**Fix.** A launch has also ended once every rank of its latest generation has closed it, which the controllers store for receives from any rank.

**Test.** `test_an_operator_can_look_up_the_id_that_was_drawn` in `tests/client/test_launches.py`.
