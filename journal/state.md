# Who owns the state

## The problem

Up to 0.4.0 a program shared its own state with the ranks that `reform(admit=True)` let in, and the client guessed from its calls when it had
finished. It also guessed which call a program meant by `counted`, by five rules of precedence. Over ten entries in [bugs/](bugs) are
such guesses gone wrong, and each fix added a case. Three wrong answers stayed open, since the client cannot see what a program applies:

- A program read `counted`, shared its state, and only then applied the call.
- A program made other collectives between two parts of its state, so a rank with half of it passed for whole.
- The late read of `counted` came at the last step, where no call followed that could fail.

## The options

| Option | Result |
|---|---|
| More inference: watch reads of `counted`, and follow what each call gives and gets | This was 0.4.0, with the three bugs above. Commit e277e9d has it |
| Make `has_state` compulsory | Not built. It mends the second bug only: the order of applying and sharing stays the program's |
| The library owns the state and the order of a step | Chosen. A trial of 80 lines split no states in 100 simulated stories |

`client/elastic/loop.py` and `client/elastic/recovery.py` state the rules.

## Decisions inside it

**A number is a generation and a step.** The generation is the one in which the state was given or loaded. So a checkpoint that is loaded
after a loss outranks any part that is left of the lost state, though its step is lower.

**Every process loads its checkpoint, and the latest wins.** If only rank 0 loaded, the others would be left waiting past the arrival timeout,
and rank 0 may be the one with an empty disk. The comparison that follows is the usual one, so it needed no code of its own.

**A copy is an all-to-all of the whole group with one count in each row.** Messages would not serve a process that holds several ranks. A subgroup
would leave the other ranks waiting in a call that takes a long copy for lateness. A broadcast would send every byte to every holder. Each
holder serves one process in a round, so the holders double. Pieces of 32 MiB bound the scratch memory. Shards need only another list of who lacks a part.

**A failure that `compute` swallows still fails the step.** The commit orders itself only after the calls of the launch's own group. A subgroup's failed call
leaves its output poisoned, and the commit would have gone through. So `run` first waits for everything in flight, and looks for failures, in closed subgroups too.

**A minority in doubt applies the step.** If fewer than half remain, and all hold the commit but none has heard its verdict, lost ranks may have applied the
step. Discarding it would give one number two values. All who remain hold the update, so they apply it.

**The end is recorded by the controllers.** The first version let a rank return if its last comparison had raised `OutcomeUnknown` with digests that agreed.
Once the controllers recorded the end, which a late rank needs anyway, that case was one more way to the same answer, and it went.

**Admission waits for a fact.** The trial reformed every four steps, and the first version (f5e00c9) once a second while a rank was missing. Now rank 0 asks the
controllers on a thread of its own, and a commit carries the answer. A launch that lacks a rank does not reform until one waits.
Rank 0 could instead have aborted the group, which needs no news at all. That throws away a step's computation, however long, and shows the program an error without a fault.

**The commit is a barrier while no rank is missing.** At first it was always a broadcast of one byte, which runs as an all-gather with a frame for every pair of hosts
(ae160b8). Nobody can wait for a place in a whole launch, so it needs no news then. Otherwise only rank 0 sends (a8f48ec).

These are steps of one all-to-all, from `python -m benchmarks.run_cost`, on an unshaped testbed with 32 cores. Each figure is the median, and the range, of three alternating
runs' medians, in ms. The machine's processors were contended, so only the size of the cost is clear, and the barrier's gain is inside the ranges.

| Case | Bare loop, six runs | `run` with a broadcast | `run` with a barrier |
|---|---|---|---|
| 4 hosts, 4 KiB | 1.0 (0.7-1.2) | 2.1 (1.9-2.3) | 2.0 (1.9-2.3) |
| The same, with 1,000 parts | 1.0 (0.9-1.8) | 3.3 (3.0-5.9) | 2.8 (2.8-3.2) |
| 16 hosts, 4 KiB | 7.3 (2.0-9.0) | 13.9 (12.6-17.6) | 11.7 (11.3-15.1) |
| 16 hosts, 16 MiB | 49 (42-60) | 63 (61-69) | 62 (52-63) |

So `run` costs one short call a step, and about 1 us for each part that it locks and numbers. The commit of a launch that lacks a rank was not timed.
The rest could be saved only if the step's last call were its commit, and the library cannot know which call is the last unless the program says so.

## `counted`

The plainest rule, that all failed calls which the program has seen must agree, was not built. A program that waits for the rest of its calls after the first has
raised, as 0.4.0 allows, would then have got an exception in place of an answer. So the first call that raised is still the one that is meant. What went is the
precedence between threads, between a group and its subgroups, and between collectives and messages: there, all candidates must agree.
Four tests that expected `False` now expect the exception.

## Wrong guesses

- I expected a step that counts but is not applied to split the states. It does not: the next comparison finds that rank behind, and copies the state to it.
  So the stories also check that a rank which stays applies every step itself, and that check is what catches this planted bug.
- The first question to the controllers named protocol 1, a field's default, so no replacement was ever offered. The random stories hung on it at once.
- numpy will lock an array over a tensor's memory, but never unlock it. For those, `compute` is shown a read-only view, and the program's own reference stays writable.
  The digests still catch a write through it, if it makes the ranks differ.

## Checks

`python -m tests.client.simulation.elastic` broke no promise on 450 new seeds (1000-1199 and 5000-5249), each with a story of faults and a story of a fault at the end.
Its tests plant twelve bugs, and each is caught. The client did not get shorter: `run` and its parts are about 570 lines, and the inference that went was about 300.
