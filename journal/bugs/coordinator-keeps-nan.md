# A coordinator kept a time that was no number

Seen in a test run, as NumPy's warning in `coordinate/traffic.py`, and traced by a model.

**Cause.** `test_sealed_nonsense_of_any_kind_ends_no_agent` forges a report whose clock is NaN, and nothing checked that field. The flow's last time then stayed NaN.
No real agent sends such a report.

**Fix.** The clocks in reports, digests and advice have bounds, so such a message counts as lost. No byte of a message has changed.

**Test.** `test_a_message_whose_clock_is_nonsense_counts_as_lost`.
