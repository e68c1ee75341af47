# Two ways of sharing the state end with ranks that differ, and no error

Testers, which were models, found both. The manual forbids both. **The usual form of the first is fixed. For the rest, no fix is possible.**

## Sharing before applying

0.3.0's manual had a retry loop, and said to share "after every reform". [Put together](left-out-rank-applies-stale-sum.md), they share, test `counted`, and apply.

**Fix.** The client sees when `counted` is first read. If a call that raised counts, some ranks are newcomers, and the last data moved was in a broadcast
or a message, the answer is still true, but the group breaks. Its next reform keeps those newcomers, whatever `has_state` says. So the program's own loop
shares once more, with nothing left to apply. No step can count in between.

**Not built.** An exception at the read would end right programs that read late for a log. A false answer would mislead those that count their batches by it.

**Cost.** Such a right program meets one more error and reform. If it makes no further call, there is only a warning in the log. Nothing is mended if the
newcomers are lost before that reform, or if all are newcomers. `Join` has a field, `shares_again`.

**Test.** `tests/client/simulation/test_sharing.py`. The script that first showed it passes.
`test_a_late_read_of_counted_is_mended_though_it_is_the_last_step` is expected to fail. An error from `close()` would also end right programs that log `counted` last, so it was not built.

**What cannot be fixed.** Take two programs, with the same fault:

| Right | Wrong |
|---|---|
| `counted = outcome.counted`, apply, broadcast | `counted = outcome.counted`, broadcast, apply |

On a rank that only receives, both read the same fields and make the same calls in the same order. The state that is overwritten is opaque bytes. So the client
does the same in both. It could only fail both, and the first is the manual's loop.
`test_a_program_may_read_counted_first_and_apply_the_call_after_it_shares` in `tests/client/simulation/test_open_bugs.py` is expected to fail.

## Other collectives between two parts of the state

In both of these runs a newcomer makes a broadcast and an all-reduce that return, an all-reduce that raises, and `reform()`:

- The broadcast was the whole state, and the all-reduces are steps. Since 0.3.0 the manual promises that it is no newcomer now. If it stayed one, the job would go
  back to its checkpoint whenever the last older rank was the one lost.
- A second broadcast was to follow. It must stay a newcomer.

Every rank's calls, and their bytes, can be the same in both, since the runs differ only in a call that nobody has made. The answers must differ, so no rule gives
both. Only the program knows, and both releases' manuals tell the second to pass `has_state=False`.
`test_a_rank_stays_a_newcomer_between_two_parts_of_the_state`, in the same file, is expected to fail.
