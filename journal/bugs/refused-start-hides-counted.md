# A started call counted, but the reform said no, since a later call on its buffer had been refused

A tester, which was a model that had written none of the code, found it. 0.3.0 was right.

**How it showed.** The second of two started calls read the first's output, and was refused with the first's error. The first then raised
`OutcomeUnknown`, and counted. `counted` was false.

**Cause.** The refusal was the first error that the program met, and a call that never began does not count.

**Fix.** Once the failed call's own `wait()` has raised, `counted` is about that call. Until then it stays about the refused one, or a
program that knows only of that would apply its poisoned output.

**First try.** It did so only for the call that had caused the refusal. The tester then showed the same behind a group that was already broken, and
behind a second call, so now any call whose `wait()` raises takes the place of one that never began.

**Test.** `tests/client/test_refused_start.py`.

**Since then.** That fix [gave another program a wrong answer](blocking-call-gives-way-nan-applied.md), and `counted` is now unknown here.
