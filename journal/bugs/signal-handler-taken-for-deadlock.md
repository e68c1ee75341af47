# A wait for a signal's handler was taken for a deadlock

A tester, which was a model, found it with no fault. It came with the search for rings of messages; 0.5.0 does not have it.
Two ranks waited for each other's message, and a handler would have sent one later. Both failed after 20 s, with "opposite orders".

**Cause.** The search counted threads and callbacks as able to make the missing call, but not handlers.

**Fix.** A process is not stuck while it has a Python handler for any signal (`client/session/deadlocks.py`), in the plain client and under PyTorch.
Those of Python itself, of asyncio and of PyTorch's data loader do not count, since they make no call.

**Cost.** A true ring waits for its timeout if one of its processes has a handler, even one that only sets a flag. Nothing shows whether a signal will come, or what the handler will do.
One case of `test_a_handler_that_makes_no_call_hides_no_ring` is expected to fail for that. So is `test_a_ring_beside_an_open_future_fails_before_its_timeout`, since PyTorch does not say whether a future has a callback.

**Not taken.** Leaving out `SIGTERM` and `SIGINT` would find more rings, but fail a program whose handler sends the word to stop.

**Tests.** `test_a_signals_handler_may_yet_send`, and under PyTorch `test_a_running_callback_or_a_signals_handler_may_yet_send`.

**Since narrowed.** A handler's code can show that it makes no call: it calls nothing, or names only plain values, loggers, events and a few standard modules (`client/session/handlers.py`). Such a handler no longer hides a ring, and the first of those two tests passes. `tests/client/test_handlers.py` has both kinds.
