# Only `run` can admit a new process

A model listed it among [the promises that were eased](../eased-limits.md), as L31.

**Cause.** Outside `run` the library does not hold the program's state, so it cannot know whether a newcomer's is current. `reform(admit=True)` gave wrong answers, and was withdrawn.

**No test,** since a program has no call with which to ask for an admission.
