# A launch that waited for a name replaced healthy ranks

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A running launch called `reform(admit=True)`. Two of its three ranks were a few milliseconds late, and the
waiting launch's got their places.

**Cause.** New processes that covered the missing ranks cut the grace short. And nothing told a replacement from a rank of another
launch.

**Fix.** No outsider shortens a wait. While new processes claim the live ranks of more than one host, or of half of the group,
none is admitted. Those of another size never are.

**Test.** `a_second_launch_waits_while_the_first_admits` in `tests/client/simulation/test_programs.py`, which also catches the bug
when it is planted again.

**Cost.** A reform that admits a replacement for a member takes its 2.5 s. A second launch of the same size, of which only the
ranks that the first has lost have started, cannot be told from replacements.
