# Closed subgroups that had received from any rank were not freed

Found by a tester, a model, in the fix for [a closed group's failure](close-hides-failure.md). A hundred subgroups kept 195 MiB.

**Cause.** `close()` fails the steps in which other routes still listen, and those were kept as failures that the program had yet to see.

**Fix.** A route marks its own failed step as dealt with.

**Test.** `test_routes_that_were_listening_go_with_their_subgroup` in `tests/client/test_pairs.py`.
