# Each stage of a pipeline heard of a death 20 s after the last

Found by a tester, a model that had written none of the code. In a subgroup, later stages waited for the arrival timeout.

**Cause.** A failure reached only routes that existed, and one whose text had "has left" was ignored.

**Fix.** Verdicts carry a `Departure`. A process whose messages end tells its agent, which answers the summons of any route that the rank
has not made, and repeats its answer at once to those that have asked (`protocol/agree/deadline/unmade_routes.py`). All stages now hear after 19 s.

**Test.** `a_pipelines_first_rank_dies_before_it_sends` in `tests/client/simulation/test_messages.py`.

**Rejected.** Taking every exit without `close()` for a crash: first stages that finish and exit are ordinary. Opening a route to every rank
in order to end it: that is n² groups at the end of every job. Polling alone: 0.9 s a stage passes 30 s at 13 stages. **Limit.** An agent
forgets these ends when it restarts.
