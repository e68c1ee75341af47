# A checkpoint of a run's last step drops a later change

Found by a tester, a model that had written none of the code. The first run saved one in `compute` and stopped early. The program then set a rate, and all hosts restarted in the second run.

**Cause.** It has not been traced.

**Fix.** **Open.** None has been tried.

**Test.** None yet. In a simulated story in which the first run ended as usual, it did not show.

This is known only from reading the code. The tester's script could not set its case up.
