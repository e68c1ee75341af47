# A barrier ended a newcomer's standing

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A restarted rank passed one barrier. The next reform named no newcomer, and ranks went on with the states 42
and 0.

**Cause.** If nothing had raised, any committed step was taken for the state.

**Fix.** One rule, in `client/newcomer.py`: a rank has the state once every broadcast or receive that was to bring it data has
returned, and a call or a send with its own data counts ([a first version](newcomer-half-state.md) asked less). It covers
subgroups and messages. The rank sends the steps and messages that are in doubt as conditions, and the reform applies them after
it has settled those.

**Test.** `a_barrier_brings_no_state` in `tests/client/simulation/test_programs.py`, which also catches the bug when it is planted
again.

**Cost.** A rank that has only received a broadcast stays a newcomer until its first own call, and so may be sent the state twice.
A program that makes a call with its own data before the state has come must still pass `has_state=False`: no rule can tell that
call from a step.
