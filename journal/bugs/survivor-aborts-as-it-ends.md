# A PyTorch rank aborted as it ended

**Fixed. Grade 3.** Found by CI, twice. A rank whose program had ended well got SIGABRT and "terminate called without an active exception": once in
`test_after_a_loss[a_second_loss_is_heard_too]`, and once in `test_an_example_learns_as_it_does_on_gloo[fsdp]`.

**Cause.** Python ends a thread that asks for its lock during the shutdown, and C++ aborts if that thread is inside PyTorch. A preloaded library that delayed such requests and printed
the stack showed two threads:

- The backend's, which looks for deadlocks. Up to a second after a long wait has ended, it takes its entry out of the store.
- Gloo's worker, which can have the last hold on a finished call's tensor. `destroy_process_group` does not join it while a mesh or a variable still holds the group. That is PyTorch's own bug, and it needs only a busy processor.

**Fix.** `client/torch/interop/exiting.py` runs after the program's own exit handlers. It stops the backend's watchers between two rounds, and waits until the backend's other threads and Gloo's have been seen asleep.

**Tests.** `test_no_thread_aborts_the_exit` has a case for each thread, and each aborts without the fix. With Gloo's workers delayed by the preloaded library, the FSDP example aborted in 7 of 8 runs before, and in 0 of 42 after.

**Wrong guesses and failed tries.**

- The deadlock thread was first suspected of *freeing* the store too late. Waking it often gave no abort in 72 processes, so a change that joined it was not kept. It was the right thread and the wrong call.
- Seeing each of Gloo's workers asleep once was not enough: 1 of 8 runs still aborted. One probably slept on a mutex that the other held, so now all must sleep at once.
- The first fix listed the threads once. A tester (a model) showed that a future's callback which began during the wait then aborted 10 of 10 runs, up from 3. The exit now waits for such a thread too. A `Job`'s processes had been left out by mistake.
- Not tried: a `std::terminate` handler that parks the thread. A later join of that thread would hang.

**Cost and limits.** An exit takes a few milliseconds more, and up to 5 s if the store's host is frozen. A store that answers later than that, a callback that outlasts it, or a call in flight that ends in the instant after the wait can still abort the rank.
A program that never makes a Timeweave group is left as PyTorch has it.
