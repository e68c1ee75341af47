# A matrix's column labels were dropped as a title

Found by a tester, a model that had written none of the code. With a corner of several words, or tabs in the heading alone, another matrix was
planned.

**Cause.** A line above the numbers that did not split into one cell a column counted as a title.

**Fix.** A line that may hold labels is followed or refused. The same goes for a second heading, a header written as a comment, labels with `#`, a
table that says it is turned round, and a second array in a `.npy` file.

**Cost.** A title with more small numbers than half the ranks now needs a `#`. Column labels still serve for unlabelled rows, so a file whose columns
alone were reordered needs row labels.

**Test.** `test_labels_in_any_order_are_followed` in `tests/model/test_nothing_dropped.py`.
