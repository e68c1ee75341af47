# A start in a broken group hid an earlier call that counted

Found by a tester, a model that had written none of the code.

**Cause.** The first fix knew only of a start that the failed call's own buffer had refused.

**Fix.** Any call whose `wait()` raises takes the place of one that never began. [The first entry](refused-start-hides-counted.md) has the tests.

**Since then.** That fix [gave another program a wrong answer](blocking-call-gives-way-nan-applied.md), and `counted` is now unknown here.
