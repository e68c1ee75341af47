# A failure that comes through the controllers has no fields

Found by a tester, a model. The root was frozen, and one survivor failed first and reformed. The others got the kind `other` and no hosts.

**Cause.** The controllers tell such members only words.

**Fix.** The member names what holds up its own call: a silent root, or else the trouble that the root has told of. The first survivor's cause would not do, since it may be an abort or that survivor's own cut.

**Test.** `test_a_failure_that_comes_through_the_controllers_names_the_silent_host`.

Messages had [a like fault after an agent's restart](stored-failure-lost-its-cause.md).
