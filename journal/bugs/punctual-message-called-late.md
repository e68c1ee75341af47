# A pause or a restart made a punctual message late

Testers, which were models, showed four ways: a restart after 31 s of moving, a pause of 12 s across the timeout, a first message during a restart of 20.6 s, and an error that blamed its own rank.
A send that was only polled had the opposite fault, and never timed out.

**Cause.** A message's arrival timeout was a plain timer in the client, which knew nothing of troubles, and ran only in `wait()`.

**Fix.** It starts again while bytes move. It ends a message only once the agent has been well for 2 s, or has proved that the other end had not called in time. A new route waits for a restart as long as its group.
Polling a send starts its timeout. Polling a receive does not, since it may only be listening.

**What is left.** A cut that begins in the timeout's last 3 s is not yet known, and can still hide a call: `test_a_cut_just_before_the_arrival_timeout_makes_no_sender_late` is expected to fail.

**Tests.** `tests/client/simulation/test_message_times.py`.
