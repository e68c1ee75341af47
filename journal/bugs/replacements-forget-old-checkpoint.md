# Replacements forget that a checkpoint is old

Found by a tester, a model that had written none of the code. Only the first run saved one. Each host restarted in turn in the second, and all did in the third.

**Cause.** It has not been traced.

**Fix.** **Open.** None has been tried.

**Test.** None yet.

This is known only from reading the code. The tester's script could not set its case up.
