# The orderly restart of a group's only relay fails it

Found by a tester, a model. With `silence_s=2` and a gap of 5 s, or by default with 21 s, the group failed and blamed a healthy host.

**Cause.** A stopping agent told only the groups of which its host is a member.

**Fix.** As it exits, it sends `Leaving` along every way on which it has lately passed a datagram. A relayed peer that falls silent just then has 25 s, whatever the group's limit.
Once it is heard again, the limit holds as before.

**Cost.** If the relay never returns, or a relayed host is lost in the same second, the error takes 25 s.

**Tests.** `tests/simulation/test_ports_and_relays.py`.
