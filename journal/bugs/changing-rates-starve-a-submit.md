# A submit got no answer while links' rates kept changing

Found by a model that read the choice among plans for [the request that got no plan](request-got-no-plan.md), and then shown on a real controller. Release 0.5.0 has the same code.
An all-gather on 256 hosts had had its second look. A topology with the same wiring was applied, and the job was submitted again, while a script reported another slow host every 80 ms.
The answer took 24 s and about 100 solves. With no new topology, or with no reports, it took 0.3 s at most.

**Cause.** Only a plan for the present topology answers a submit. If rates changed during a solve, its plan was out of date too, and the old one outranked it for being neither rough nor a fallback.
So each new plan was dropped, until rates stood still for a whole solve. A larger cluster has longer solves, and needs fewer changes for that.

**Fix.** While a submit waits, a plan that can answer it comes first among those for other rates. The same run then took 0.3 s.

**Cost.** Such a job may have the rough plan or the fallback until its next replan, as it would with steady rates.

**Test.** `test_it_does_so_though_rates_have_changed_during_that_solve` in `tests/control/test_queue.py`.
