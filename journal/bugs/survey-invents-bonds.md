# `survey` wrote a port that is slower one way as a bond

Found by a tester, a model that had written none of the code. Its neighbour's plain port became a bond too.

**Cause.** A lone flow was compared with the faster direction of each cable, and not with the one that it took.

**Fix.** It is compared with its own links.

**Test.** `test_a_port_that_is_slower_one_way_makes_no_bond`.
