# Are the changed fault tests as strict as before?

A model that had written none of these changes read each one. Where a test was weaker, it ran the earlier form on today's code.

## Before 0.3.0

| Commit | Change | Verdict | Now |
|---|---|---|---|
| 19c9914 | Two overlapping pauses of 12 s were cut to 14.5 s in all | Weaker: it hid a failed step | Put back. One run on 8 real hosts passed |
| af70209 | For `choke`, the 30 s could start at the last step seen | Weaker, though it added a bound from the second fault | Put back, with that bound. It passes |
| 5d791b9 | The test in which the only way left keeps breaking was removed. So was a limit on the root's datagrams | Weaker, twice | Both put back. They pass on their ten seeds |
| d805f73 | A relay may hold one of its schedule's frames, not 16 KiB | Right: that is the promise, and the frame is smaller where relays are planned | Kept |
| d805f73 | A batch of stories no longer needed one that completes | Weaker. One batch of 20 has none | A batch goes on to further seeds until it has both outcomes |
| ca9c0d9 | A short call may run unlabelled on the direct schedule | The rule is the manual's, but any plan for varying counts passed for that schedule | Only a plan of the direct schedule's size does |
| 44db36e | A labelled call may run on a version that no call has run yet | It accepts only labels, never their lack. A later commit added the wait of 5 s | Kept |
| 6f4b1d7, 0be6063 | `exact` accepts a barrier, or a call with counts, that a member never made | As strict: only if it counts nowhere, and the absent member's block must be empty. Doctored records test both | Kept |
| aebe551 | The leak check took the smaller of two intervals | Weaker: one could grow without limit, and calls 200 to 1,000 went unmeasured | Each interval, from call 200, has the old limit apart from the largest single block. One must keep it in full |
| a7e6d7d | The test orders DDP's search and PowerSGD's hook | The old one was wrong: their order was left to chance. It has the same assertion, and now searches inside one host too | Kept. Read, not run |

## Since 0.3.0

Every change to an existing file under `tests/` and `benchmarks/`, up to f2150a4. Those not listed only add cases or follow a renaming.

| Where | Change | Verdict |
|---|---|---|
| `client/test_channel.py`, a restart and the first fault's clock | The next agent's beats still show trouble, where they said that all was well | Right. The old form demanded the bug in which a finished pause stays a deadline. `test_deadline.py` has both outcomes |
| The same file, byte order | A sum is refused, not an all-to-all | Right: calls that only move data now take it |
| `client/simulation/test_scenarios.py` | Five planted bugs remove two defences | As strict for the system: no scenario's limit changed. But losing one of the two defences would now go unseen there |
| The same | Scenarios with a late rank run two timings, and interrupts try more points | Stricter |
| The same | The table of when a newcomer has the state is gone | It tested the guess that was the bug. The scenario and its planted bug remain |
| `client/simulation/agreement.py`, `cluster.py` | The models follow the new messages | As strict. A dead process's connections to the controllers always close there, which a power loss would not do |
| `fixtures/test_earlier_releases.py` | A stored field may go unread if it is empty | Slightly weaker, for one dropped field. Anything that holds data must still be read |
| `control/test_operator.py` | A removed cable is known when it returns | Right: the old assertion was the bug |
| `control/test_late_requests.py` | More changes before a rollback, which is repeated | Stricter |
| `benchmarks/one_agent` | The scripted hosts take relayed frames | As strict: every byte is compared with its receiver's stream |
| `conftest.py`, `promises/test_short_run.py` | Skips fail in CI, and bad input is no skip | Stricter |
| The script of [a readmitted rank's stale sum](left-out-rank-applies-stale-sum.md) | It applies, and then shares the state | As strict as that order allows: the same fault and check, and on real agents the rank was told `counted` and `rejoined`. The argument against the other order holds. In the project, only the simulator forces this case, and it catches the other order when that is planted |

## One change by this reader

`fallbacks_labelled` now expects a wait of 1 s, not 5, before a short call runs labelled on the direct schedule. That is the manual's new rule, and without it
a partition failed the short run by chance. A missing label is caught as before, and doctored records test both edges. Its author cannot be its second reader.

A second reader, another model, found it looser than the manual. It accepts that wait of 1 s with no submitted job, or while controllers answer, and
for a call of up to twice the threshold of a short one. Tightening it is still to do. That reader accepted the tests that were put back, and noted
that their overlapping pauses last 23 s in all, where 27 s are promised.

## A kill that no longer fell in the copy

`test_a_host_dies_while_the_state_is_copied` kills a host once 85% of the state's size has arrived. Its state was one repeated number, which packing made about half as large.
So the copy had ended before the kill, and the test waited for later steps' bytes, until it once timed out. Its state is now noise, and it asserts that the new rank is not back at the kill.
Its sizes, shares and limits are unchanged.
