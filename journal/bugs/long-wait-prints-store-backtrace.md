# A healthy PyTorch job printed the store's backtrace

A tester, which was a model, found it on real processes. Rank 0 had finished, and its store with it, and another rank waited over 10 s for a message.
That rank printed "Broken pipe" and some fifteen frames. The job succeeded. It came with the search for rings of messages.

**Cause.** The search wrote to the store. Its error is caught, but PyTorch has logged it by then.

**Fix.** Before it uses the store for a wait, the search connects to the store's port, and gives up if that is refused.

**Cost.** One empty connection for each wait of over 10 s.

**Open** if the store ends later in the wait. A connection before every request would be one a second from each waiting rank, and would still leave a gap.
The search stays, since without it such a ring waits for its timeout, which is 30 minutes by default.

**A try that was undone** made that connection before every request. The bug's test passed, but one of two runs on real processes still printed the backtrace.
A process that is exiting probably keeps its port open for a while after its threads have gone. And after 100 such connections in quick succession, PyTorch 2.13 took 5 s to close its store.
One connection that stays open would have the same gap, and double the store's open files.

**Tests.** `test_a_long_wait_prints_nothing_if_the_store_has_ended`, and for what is open, `test_nor_if_the_store_ends_during_the_wait`.

**Closed.** The search no longer uses PyTorch's store ([one detector](../one-detector.md)), so a wait makes no request that could fail.
