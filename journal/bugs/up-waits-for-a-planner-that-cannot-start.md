# `up` waited for a planner that could not start

Found by a model, in a checkout whose C libraries were older than its Python.

**How it showed.** `up` said for 15 minutes that the controllers were compiling the planner.

**Cause.** A controller starts its planner's process again whenever that ends, and its health said "starting" whether or not a start had ever succeeded.

**Fix.** After three failed starts in a row, its health says that the planner cannot start, and `up` raises with the path of the log.

**Rejected.** The controller could exit. But the cause may pass, as a want of memory does, and its store is still a vote.

**Test.** `test_up_says_that_a_planner_whose_c_is_out_of_date_cannot_start`.
