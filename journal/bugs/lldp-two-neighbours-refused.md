# One port with two neighbours refused a whole dump

Found by a tester, a model that had written none of the code. An adapter's own agent, or a plain management switch, was enough.

**Cause.** Each neighbour was taken for a cable.

**Fix.** A nameless neighbour beside a named one is its adapter. Ports that still hear several, or one that several hear, share an unseen switch, and are left out with a note.

**Test.** `test_a_port_may_hear_several_neighbours` in `tests/model/test_import_guesses.py`.
