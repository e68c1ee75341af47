# A long call on the direct schedule had no label

Found by a tester, a model that had written none of the code. With no controller, 8 MB a pair ran on the schedule of an 8-byte call, and the receipt
said no fallback.

**Cause.** All calls with counts are of one kind, so a long one runs at once on what a short one had. Only borrowing set the label.

**Fix.** Votes carry their host's size. A host whose own part has outgrown the version keeps its vote from the witnesses, so the root commits alone
and labels the step in its orders (rule 7). The same holds for a call of 8 times its own schedule's size.

**Not chosen.** A label in the table comes too late for a host with nothing to move, so ranks would differ. Waiting for the root before each vote
would cost every short call a flight. **Costs.** Such a step takes five flights, not three. A vote has one more number.

**Test.** `test_a_long_call_on_a_short_ones_schedule_is_a_fallback_on_every_rank` in `tests/simulation/test_real_counts.py`.
