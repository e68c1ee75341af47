# A save in a `SIGTERM` handler is cut short

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** All ranks got the signal. One rank's file had 0 bytes, and all exited with 0.

**Cause.** One rank's exit met another's image, which counts as a failure. The second supervisor killed its worker in the handler, and ran the handler itself.

**Fix.** A worker that has been signalled is asked to stop, and is killed only once it has said that it can be. If it exits instead, so does its process.

**Cost.** A handler that never returns holds up its rank's recovery for the `Job`'s timeout.

**Test.** `test_a_handler_is_let_finish_though_a_peer_has_exited` in `tests/torch_backend/job/test_effects.py`.
