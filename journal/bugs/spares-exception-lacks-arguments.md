# A spare's exception lacks what its class takes as arguments

A model listed it as it worked on earlier fixes, and another showed it on the simulated cluster. A handler that reads such a field raises on the spare that has taken a rank.

**Cause.** A spare learns only the class of the exception that ended the run.

**Fix.** Open. None was tried. The members' exceptions would have to be pickled and sent, which changes the protocol. They may also differ by rank, as a loss does, and the lost rank's died with it. A spare that used another rank's value could then change its state wrongly, with no error.

**Test.** `test_a_spare_outlives_a_handler_that_reads_the_exceptions_argument`, which is expected to fail.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
