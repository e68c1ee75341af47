# A surviving PyTorch rank aborted as it ended

**Open.** `test_after_a_loss[a_second_loss_is_heard_too]` failed once in CI, on PyTorch 2.14.1. Both survivors had passed the program's last line before `destroy_process_group`.
One then ended with SIGABRT and "terminate called without an active exception". The test is unchanged, so it can fail by chance again.

**Likely cause, not shown.** Python ends a daemon thread that asks for its lock during shutdown, and C++ aborts if that is inside a destructor. Several of the client's threads outlive `destroy_process_group`,
and one may free a `Work` or a process group.

**A wrong guess** was that the thread which looks for deadlocks frees the store too late. Waking it every few milliseconds gave no abort in 48 processes, and waking it just before the shutdown none in 24.
So a change that joined this thread at exit was not kept. The same trial on the failing program itself hung in its own instruments.

**Next.** Find which thread frees those objects, and have the exit wait for it.
