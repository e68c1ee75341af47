# An exit after a failure could print a traceback from a group's thread

A developer, which was a model, saw it once on real processes. A program exited just after a failed receive, and printed `ValueError: file descriptor cannot be a negative integer`. Its exit code was right.

**Cause.** Python runs finalizers at exit even for live objects. One closed the socket on which the group's thread was telling the controllers that its rank is alive.

**Fix.** That finalizer does not run at exit, as the client's others do not. The kernel closes the socket.

**Test.** `test_an_exit_closes_no_socket_that_a_thread_may_be_using`.
