# `status` and `why` took a crawling link for whole

Found by a model while it [made errors name that link](slow-link-not-named.md). With a port at 0.5%, the controllers heard that it was dead, and half a second later that it was whole.

**Cause.** Any echo that crossed a dead link cleared it, however long it had taken.

**Fix.** An echo carries the time by which it is due. A late one lets frames try the link again, as before, but the controllers hear that it is whole only after a prompt one.

**Failed tries.** Taking a prompt frame as proof too: delays count from the quickest so far, so some look prompt. Allowing for the queues that were measured on
the echo's other links: the crawling link's own wait is booked on them, and the allowance was 32 s. Further echoes from the moment that the link is back: they
wait in its queue, and two tests of the 30 s failed with them. Those failures are faults of the deadlines, which any change of timing could show. Echoes now resume after 5 s.

**Cost.** `status` shows such a link as dead, and not its rate. If a file leaves out more than 30 ms of latency, no echo is ever prompt. So the doubt ends after 60 s
of steps in which the link did not die again, and a crawling link that no step uses is then tried once more.

**Test.** `test_the_controllers_never_hear_that_it_is_whole` in `tests/simulation/test_crawling_port.py`. It held on 20 seeds, and runs three.
