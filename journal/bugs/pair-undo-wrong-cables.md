# Undoing `A:B` opened a cable that had its own drain, or left its own shut

Found by a tester, a model that had written none of the code. The first and last were regressions of [making that undo safe to repeat](repeated-undo-opens-cable.md).

| Case | Fix |
|---|---|
| It ended a drain that 0.3.0 had stored for one cable | It takes stored links for its own only if they are all of the pair's |
| A topology in doubt dropped the cable's drain, since the pair's stood for it | Every cable that it might be is drained by itself |
| Opening one cable turned the pair's drain into single ones, which it no longer ended | The pair stays drained, with that cable as an exception |

**Test.** `test_a_cable_in_doubt_outlasts_the_drain_of_its_pair` and the next two, in `tests/control/test_operator.py`.
