# `status` left out a pair's drain

Suspected by a tester, a model that had written none of the code, and then shown on a controller.

**Cause.** It listed closed cables and those that are away. A drain of `A:B` has neither, once a topology leaves only a cable that was opened. It would still close the next cable there.

**Fix.** Such a drain is listed as `A:B`.

**Test.** `test_a_pairs_drain_is_listed_when_only_its_opened_cable_is_left` in `tests/control/test_recabling.py`.
