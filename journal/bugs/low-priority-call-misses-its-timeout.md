# A call missed its timeout by giving way

Found by a tester, a model that had written none of the code.

**How it showed.** While a high-priority group kept a trunk busy, a low-priority all-reduce that was planned for 5.8 s failed at 28.7 s. With equal priorities it took 8.5 s.

**Cause.** Each step stood still for 2 s, and was then owed a pace of six times its plan, whatever its call's timeout.

**Fix.** Both shrink so that the call ends within three quarters of its timeout. Each step of an all-reduce gets half of that. The call now takes 20 s.

**Cost.** High-priority calls lose more than a sixth of a link to a low one that is planned for over about a tenth of its timeout.

**Test.** `test_giving_way_makes_no_call_miss_its_timeout` in `tests/simulated/test_priorities.py`.
