# A short pause over a step's 29th second fails it

**Open.** Found by a tester, a model that had written none of the code. The step was far inside its limit. Two pauses failed it in two runs of two,
and one pause on shared healthy links in one of two. 0.3.0 was right. No fix has been tried, and it has no test yet.

**Cause.** Probably the new rule for [a slowed step that loses a host](slowed-step-loses-host.md), which takes 4 s of silence there for a loss.
