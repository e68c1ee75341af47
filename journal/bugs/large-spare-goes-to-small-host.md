# The larger spare took the smaller host's place

Found by a tester, a model that had written none of the code.

**How it showed.** Hosts of one and two ranks died, and spares of two and one waited. The job raised.

**Cause.** Places were filled in order, each by the first spare that fitted.

**Fix.** Larger places choose first.

**Cost.** None.

**Test.** `test_each_of_two_lost_hosts_gets_the_spare_of_its_size` in `tests/client/simulation/test_who_goes_on.py`.
