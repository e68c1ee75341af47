# A receive from any rank failed 20 s after a quiet rank had closed

Found by a tester, a model that had written none of the code. It called that rank frozen.

**Cause.** The rank had never made its route, so its farewell reached nobody.

**Fix.** Its agent [answers for it](first-message-cascade.md), with `Departure.FINISHED`.

**Test.** `a_rank_with_nothing_to_send_closes` in `tests/client/simulation/test_messages.py`.
