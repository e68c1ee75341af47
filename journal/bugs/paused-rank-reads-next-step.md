# Inside one host, a paused rank returned the next step's data

Found by a tester, a model that had written none of the code. It was stopped while reading, and woke to return success with part of a neighbour's
later input.

**Cause.** A rank went on to its next meeting when the last had ended, even in failure. Only success shows that everyone has left the one before.

**Fix.** A rank touches shared memory only if its last call succeeded.

**Test.** `paused_while_reading` in `tests/torch_backend/one_host.py`.
