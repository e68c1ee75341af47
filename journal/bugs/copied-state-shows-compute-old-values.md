# A copy of a State showed `compute` its old values

A model found it while it looked at [copies made in `apply`](half-written-state-called-lost.md), and showed it on real processes with no fault.

**How it showed.** A `State` held a tensor's memory, and was deep-copied or pickled between two runs. In a run of the copy, every `compute` read the values from the time of the copy. A weight ended as 63 and not 243, with no error.
A pickled `State` of large plain arrays could raise `ValueError` after its first `compute`.

**Cause.** numpy cannot unlock an array whose memory it does not own, so `compute` is shown a locked view of it. Copying made two unrelated arrays of the array and its view. An unpickled array, in turn, may not own its memory though the first did.

**Fix.** A copied part chooses anew what to lock, by the rule of a new one.

**Test.** `test_compute_is_shown_the_present_values_of_a_copied_state`.
