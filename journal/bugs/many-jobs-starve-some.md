# Many jobs on one link starve some of them

Found by a tester, a model. 48 jobs on two hosts each made all-to-alls of 1 s. With no fault, 13 failed as too slow, a few per cent into their limits.

**Cause.** All of a host's steps wait in one line for a link, and each has its own window, which grows with its advised speed. A step could wait behind all of the frames of those before it.
And new frames of a step with a wide window passed the line, and so kept the link closed to a step with a narrow one at its head, and to all behind that.
Lastly, room was always offered first to the line at a path's first link, which could starve the line at a later one.

**Fix.** Once a line has stood for 1 s, its steps take turns (`mix` in `pump/native/sends.c`). A frame that has waited for 1 s may use the window of the step whose frame has just left
(`is_lent` in `paths.c`). Such lines also take turns at being offered room first. A relay's credit is never lent. None of these rules acts on a lone step or a short wait.

**First try.** With turns alone, 2 of 48 jobs still failed. A trace showed steps whose last frame waited for 18 s. With lending as well, nine steps stood for up to 22 s in a later link's line.
With all three rules, no step stood for over 2 s.

**Tests.** `tests/pump/test_turns.py` has one for each rule.
