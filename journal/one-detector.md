# One search for deadlocks

**Problem.** Ranks that block in each other's groups would wait out the arrival timeout, which under PyTorch is 30 minutes. Two searches ended such waits.
The plain client told the controllers. The PyTorch backend kept counts in PyTorch's store, from a thread of its own. Five bugs came from that second search alone:
it stopped with rank 0, printed backtraces, kept the store alive, aborted a process at its exit, and did not run under a `Job`.

| Option | Verdict |
|---|---|
| Delete both, and rely on the arrival timeout | Not built. Half an hour of idle accelerators is too dear for a common mistake |
| Keep the search in the store | Not built. The plain client has no store |
| **Keep the controllers' search, and let the backend say whether it may yet make a call** | Chosen |

Every process group is a plain group, so the plain search already saw its steps. It only stood aside whenever the backend had a thread or a callback.
`client/torch/ordering/idle_threads.py` now states the two cases in which a call can follow by itself: a future, and a call that is queued in another group.

**Result.** The source is about 160 lines shorter, and a rank has one thread fewer. Two known issues are closed.

**Cost.** Under PyTorch the error comes after about 20 s in place of 12, since each wait of a ring must be told of twice. It needs a controller.
A ring in which a rank also has a call queued in a third group now waits for the timeout; the old search counted queued calls.

**Tests.** `tests/torch_backend/test_losing.py`. The case after rank 0's end had a timeout of 6 s, which was three times the old search's shortened wait. It now has 30 s, as its neighbours do, and still requires the ring's own error.
