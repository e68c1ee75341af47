# A failed call marked a tensor that the program had filled again

**Found by** a tester, which is a model, on real processes. Three asynchronous calls were open, a host died, and the first `wait()` raised. The survivors filled the tensors and summed them in a whole group. The sums succeeded, with NaN. Posted receives, queued calls and gathers into lists did the same, and so did `abort`, `shrink_group` and `destroy_process_group`.

**Cause.** One error freed the tensors of all the thread's calls in that group, whether or not those had ended. Each marked its outputs when it ended, which for a call that nobody watched was its tensor's next use.

**Fix.** A process group shows no error, by a call, a wait or a future, until all the calls that fail with it have ended. Only a call that has ended is ever freed. A call that ran straight on its tensors has been marked by its group, and PyTorch's layer no longer marks it again. A parent's `reform()` likewise waits for a failed subgroup's calls and messages. See [the rules](../marks.md).

**Cost.** An error waits for the other calls' marks, and for up to 0.25 s for a queued call to notice. A signal's handler that has interrupted a call cannot wait, so it frees only the calls that have ended.

**Tests.** `test_no_mark_follows_the_error` and `test_destroying_a_group_marks_nothing_again` in `tests/torch_backend/test_marks.py`, and the seeded `tests/client/test_reusing.py`.

**The first fix was incomplete,** as a second tester showed. It waited for 5 s in all. Beside busy Python threads, 1,000 queued calls took longer than that to mark, and the rest marked late. Now the error waits for as long as calls keep ending. After 1 s a long queue gives up its marks, since it has written nothing, so the wait stays short. A call that has not ended when its thread is told gives up its mark too. `test_a_slow_queue_neither_marks_late_nor_holds_up_the_error` shows it.

That fix also stopped marking after 1,024 failed calls, to bound a list of their inputs. The inputs are now found by address, and the bound is 16,384.

**It also missed receives from a rank that had exited.** Those fail one by one until the program meets an error, and PyTorch's layer never said that it had. Now any error that a process group raises ends all of its messages, as in the plain client, and waits for them. `test_after_a_loss[no_receive_marks_after_the_error]` in `tests/torch_backend/test_losing.py` shows it.

An unbounded wait for every mark was tried in between. Beside three busy threads, the error then took up to 114 s. It now takes 2.4 s.
