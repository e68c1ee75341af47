# A watchdog's `TimeoutError` was swallowed inside a call, or became a false error

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** It is an `OSError`, so the client took it for the system's. It blamed shared memory, the agent or a controller, or tried again. The PyTorch backend took
any handler's `Exception` for a mistake in the call.

**Fix.** `signals.py` knows a handler's error by its traceback: one of its frames was passed the frame before it, runs an installed handler's code, or has deleted its
last argument. At first only the first sign counted, and `connect()` swallowed the error of a handler that began with `del signum, frame`. Where the client handles an `OSError`, and where
the backend handles any error, such a one is raised again, as Ctrl-C would be.

A handler that both uninstalled itself and rebound `frame` was still missed. So a fourth sign counts: a function outside the libraries that rebinds an argument other than its first, and that its caller does not name.
If that is wrong, an error reaches the program as it was raised.

**A failed try.** Letting every `TimeoutError` through does only where the system raises none. Sockets with timeouts do.

**Limits.** Python itself ignores what is raised while any finalizer runs.

**Cost.** None unless there is an error.

**Tests.** `tests/client/test_watchdogs.py`, and `test_a_watchdogs_error_keeps_its_type` in `tests/torch_backend/test_handlers.py`. The first test of the allocation
raised from a mock, and now uses a real signal.
