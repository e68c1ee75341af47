# A drained cable that left the topology came back open

Found by a tester, a model that had written none of the code. It was one of three parallel cables. `avoid_links` lost it too, and so did an undo of `A:B`.

**Cause.** [Following cables](drain-moves-to-other-cable.md) dropped one whose place another had taken. A drain of `A:B` swallowed those of its cables.

**Fix.** A cable that has gone is kept under a tag of its addresses, or else of its rates. An undo of `A:B` ends only that drain, if there is one.

**Test.** `test_a_parallel_cable_is_still_closed_when_it_returns` and the next, in `tests/control/test_operator.py`.

**Cost.** A second undo of `A:B` ended its single cables' drains, which was [a bug of its own](repeated-undo-opens-cable.md).
