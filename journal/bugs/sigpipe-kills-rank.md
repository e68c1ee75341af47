# A leader's death killed a rank that had SIGPIPE at its default

Found by a tester, a model that had written none of the code. The rank's agent was restarting, so the rank was calling the controllers itself.

**Cause.** It wrote on a kept connection to the dead leader, through `http.client`, which does not pass `MSG_NOSIGNAL`.

**Fix.** The calling thread blocks the signal during an exchange, and takes any that is pending. A flag would not cover TLS. The two sends to an agent that
lack the flag are on a `SOCK_SEQPACKET` socket, which raised no signal in a trial.

**Test.** `tests/control/test_broken_pipes.py`.

**Cost.** Four system calls for each HTTP request.
