# A failure that comes through the controllers has no fields

Found by a tester, a model. The root was frozen, and one survivor failed first and reformed. The others got the kind `other` and no hosts.

**Cause.** The controllers tell such members only words.

**Fix.** The member names what holds up its own call: a silent root, or else the trouble that the root has told of. The first survivor's cause would not do, since it may be an abort or that survivor's own cut.

**Left.** The tester once saw messages fail without the lost host in their fields, when a peer's agent restarted 15 s after the loss. That was not tried.

**Test.** `test_a_failure_that_comes_through_the_controllers_names_the_silent_host`.

It was later repeated on the simulated cluster, with a restart of 8 s. `test_a_messages_error_has_the_lost_host_though_an_agent_restarts_15_s_later` shows it, and is expected to fail.
