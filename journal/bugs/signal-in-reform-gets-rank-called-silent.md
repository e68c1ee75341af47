# A signal during a reform gets a live rank called silent

Found by a tester, a model that had written none of the code.

**How it showed.** Every rank's signal handler raised, and the program called the same `run` again. In one launch of six the job stood for 20 s, and a live rank "gave no sign of life". The result was right. With twelve such signals, one job ended with "formed without it".

**Cause.** The exception comes after the rank has asked for a reform, which admits it. `run` closes the old group, and the new generation waits for a rank that never attaches. If that befalls every rank, they are taken for replacements, and their state for outdated.

**Fix.** A repeated call asks with the same ticket, and so enters that generation.

[A later fix](signal-as-further-run-begins.md) keeps the ticket with which `run` itself enters.

**Open.** A ticket is forgotten if the next call is of another run.

**Test.** `test_ranks_that_are_interrupted_as_a_reform_admits_them_go_on_in_it` in `tests/client/simulation/test_missed_runs.py`.
