# A readmitted rank applied its old sum on top of the shared state

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A rank that had been left out was told `counted`, got the state, and then applied a step that the state already
held.

**Cause.** The manual had a retry loop and a way to share the state, and no order between them. The tester's loop shared first.

**Fix.** The manual has one whole loop, which applies first, and says why.

**Test.** `a_rank_is_left_out_with_a_step_that_counts` in `tests/client/simulation/test_elastic.py`, which also catches the bug
when it is planted again. `tests/docs/test_elastic_loop.py` runs the loop as printed on real agents.

**Why no value of `counted` mends the other order.** Suppose that a step counts, the keeper raised in it, and a restarted rank is admitted. The
keeper sends a state without that step and then applies it. The new process never had the sum, so no value of `counted` can give
it that step. Saying false to readmitted ranks would have passed this one case, and broken the promise that a step from which any
rank returned counts. So [the state is shared a second time](sharing-out-of-order.md), and the tester's script passes.
