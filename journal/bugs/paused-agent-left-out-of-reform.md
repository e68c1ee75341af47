# A short pause of an agent threw its rank out of a reform

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** An agent was paused for 5 s as all ranks called `reform()`. Its rank was left out.

**Cause.** A rank said nothing to the controllers until its agent had answered.

**Fix.** While its agent is there but silent, it asks for time, for up to 16 s. That is ignored if the others blame its host.

**Test.** `an_agent_is_paused_as_a_reform_begins` in `tests/client/simulation/test_programs.py`.
