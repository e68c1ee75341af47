# `verify` trusted a lone file's share

Found by a tester, a model that had written none of the code. A send of 472 Gb/s on a link of 100 passed.

**Cause.** Only a file of several groups had its shares compared with the whole.

**Fix.** Every schedule's is, by the same function.

**Test.** `test_verify_refuses_a_lone_share_that_exceeds_the_whole`.
