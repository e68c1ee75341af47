# A slowed step that loses its root fails in time only by chance

A model found it in simulation, when a change of datagrams' sizes made the error come after 46 s on 1 course of 60.

**Cause.** A short silence fails a slowed step that is set to end within 8 s of its limit. This one had about 8 s to spare, so the noise of its forecast decided.

**Fix.** The room is 10 s, and none of 100 courses is late. That only moves the edge: a step with more to spare still has 30 s from its next fault.

**Cost.** A silence of 4 to 7 s, some 28 s into a slowed step, now fails it with 8 to 10 s to spare too.

**Test.** `test_so_does_one_that_loses_it_just_before_they_end`.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
