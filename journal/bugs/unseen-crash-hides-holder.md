# A holder that had not seen its agent crash was taken for dead

Found by the check of paired faults, after the first fixes for lost state.

**How it showed.** A host was killed, and 0.14 s later the agent of the host with its copy. The job loaded its checkpoint.

**Cause.** A rank said that it had outlived its agent only if it was connected at the crash. This one had closed its failed group, and had yet to ask for the next.

**Fix.** A rank under `run` says so whenever it finds no agent, and any sign of life counts. The controllers remember it, for a rank that then stays busy. A reform that lacks a part allows 5 s for such a sign.

**Test.** `test_so_it_does_for_one_whose_agent_dies_just_after_the_failure` in `tests/client/simulation/test_custody.py`.
