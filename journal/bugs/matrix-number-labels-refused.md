# Numbers as labels were refused unless they ascended

Found by a tester, a model that had written none of the code. pandas writes such a file for a sorted frame.

**Cause.** Only 0, 1, 2 and so on in order told labels from data.

**Fix.** The table's shape says where labels can be, and any order of the ranks will do there.

**Test.** `test_labels_in_any_order_are_followed` in `tests/model/test_nothing_dropped.py`.
