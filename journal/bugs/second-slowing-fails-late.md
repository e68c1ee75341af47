# After a harmless slowing, a second one was reported late

Found by a tester, a model that had written none of the code. One cable fell to 12%, and ten seconds later another to 0.3%. Errors came 40 to 48 s after that. 0.3.0 took 26 s.

**Cause,** by reading. The step was spared 26.5 s after the first slowing, though the second had begun by then. A spared step's deaf host and long queue were then ignored.

**Fix.** [One date for a call](slow-root-port-tells-late.md#one-date-for-a-call). It is spared only if it has no trouble at that moment.

**Test.** `tests/simulation/test_two_slowings.py`. Its cases took 31 and 41 s before.
