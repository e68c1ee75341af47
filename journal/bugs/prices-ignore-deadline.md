# The prices for a job's groups searched for a cut after the time limit

Found by a model, by reading.

**Cause.** The cut of the largest gather was asked for with no deadline, so it never took the short way that a late plan has among very many links.

**Fix.** It gets the caller's deadline. A search that has begun in time still runs to its end, as in a plan without groups.

**Test.** `test_late_prices_search_for_no_cut_among_very_many_links`.
