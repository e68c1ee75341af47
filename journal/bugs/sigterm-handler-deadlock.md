# `destroy_process_group()` in a signal's handler deadlocked

Found by a tester, a model that had written none of the code. The rank never exited, and its peer waited for it as for a live one.

**Cause.** The handler waited for a lock that its own thread held.

**Fix.** `entering.py` knows which groups a thread is inside. A handler's abort or destroy is then done by another thread, and its other calls on that
group are refused.

**Test.** `test_a_signals_handler_never_waits_for_the_call_that_it_interrupted` in `tests/torch_backend/test_queued.py`.

**Costs and other tries.** A re-entrant lock would not do: the handler's calls could overwrite the shared slots that the interrupted sum was reading.
