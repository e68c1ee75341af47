# One timer for a short call

**Problem.** A cable that went down for 14 s, came back for 0.6 s and then died kept a call of 1 s open for 37 s. A tester, a model, found it. One heartbeat ended
the first silence, and nothing kept its date. Each earlier bug of this kind had been mended by one more rule for dating a trouble.

**Decision.** A call that is planned for under 1.5 s has one timer in the client, of 29.25 s. Diagnosis may end the call sooner, and supplies the words.

## Where the timer starts

| Option | Outcome |
|---|---|
| When the root says that all have called | Not built. In the case above that word is what gets lost, so the timer would start late or never |
| At the rank's own call, and again at each proof that some rank had not yet called | Chosen. Lost news can only make it sooner. The proof is an agent's answer to a summons, dated by the question, so queues cannot make it look newer |

The proof is up to 3 s old when the last rank calls, so a call that has waited for a late rank has that much less time for pauses.

## What failed

`python -m tests.simulation.test_one_timer 150` strings cuts, slow ports, dropped frames, stalls and restarts together with gaps of under a second.

| Try | Late calls of 150 |
|---|---|
| Any answer from an agent that had not just stalled was proof, and after a restart the timer had at least 7 s left | Not run in full: one of the first 30, at 35.7 s |
| The same, with those 7 s only if the call had had no trouble | 3, up to 44 s |
| An answer is proof only once the next confirms it, and the 7 s come only after a resumption of over 22 s | 0 |

The first guess was that the 7 s were the whole fault. But an agent that has just woken or resumed answers before it has read its ranks' calls, and its clock may not yet
have noticed the stall. Without the 7 s, restarts with no gap would fail a call that only waits for a late rank. So the root puts off the next restart for up to 1.6 s,
until the clients have fresh proof. A wait of 2.75 s made restarts that are 5 s apart overlap, so it summons faster in that time instead.

A long call whose agent restarted in its first 0.25 s did not yet know that it was long. The agent now says so as the step begins.

## Costs

- A short call used to outlast a restart of 20 s and a pause of 14.5 s together, or a slowing to 8% and a restart. It now fails at 29.25 s. The two tests of those
  cases use long calls now. The second slows its port to 12%, since a call of 2 s at 8% passes its limit, and it still catches its planted bug.
- While a rank is late, two pauses of 14 s that are 2 s apart fail the call, which 0.4.0 outlasted: no proof fits between them. A tester, a model, found that in 6 of 9 cases on 12 real hosts.
- The timer runs until a plan is known to be long. So a long call that is first made during such a restart and pause fails too.
- The forecasts of `agree/pace.py` still run for short calls. They are needless there, but long calls need all of them, so skipping them would delete no code.

## Two forecasts that passed their tests by chance

Eighteen more bytes in the root's orders made two tests of long calls fail. Both failed on other seeds before the change too.

| Case | Before | Cause | Fix | After |
|---|---|---|---|---|
| A step slowed to 35 s loses its root at 24 s | 4 of 8 seeds failed at 46 to 48 s | Whether it has room for a pause was forecast anew at each look, from frames that come in bursts | One hopeful forecast does not end that state for 8 s | 2 of 24, on the slow host alone, which needs 7 s to notice a silence. That stays a known issue |
| 27 hosts send to one for 46 s | 1 of 8 seeds failed, though healthy | Progress was a mean over all hosts, so the only receiver counted for 1/28, and the step never seemed well | Weigh it by the bytes that are due to the hosts that wait | 0 of 24 |

A wrong guess on the second: that the receiver timed its own long queue. Dating that by its own progress changed nothing.

Two overlapping pauses of 24 s in all still failed a step of 13 s. [A later change](silence.md#pauses-and-forecasts) mended that.
