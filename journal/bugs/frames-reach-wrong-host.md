# Two hosts that had swapped addresses returned each other's blocks

Found by a tester, a model that had written none of the code. Half of 80 scatters were wrong, with no error.

**Cause.** A frame named its sender, and not its receiver.

**Fix.** The header has both positions, in the same four bytes. A host refuses a frame for another as it would a cut way, so the sender
tries another.

**Test.** `test_a_frame_that_reaches_another_host_than_its_own_is_refused` in `tests/pump/test_moving.py`.

**Rejected.** Naming the host in a connection's greeting: a relay dials addresses, and does not know whose they are. **Cost.** One
comparison for each frame, and protocol 4.
