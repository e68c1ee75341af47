# Addresses left the private range

Found by a tester, a model that had written none of the code. After 57 recablings of 256 hosts, `topology apply` gave public ones.

**Cause.** Each wiring took the space after all others, and none was used again.

**Fix.** At the network's end it starts again from the first base, in space that no kept wiring has. A base that would lead out of its network is
refused.

**Test.** `test_new_wirings_reuse_the_addresses_of_forgotten_ones` in `tests/control/test_operator.py`.
