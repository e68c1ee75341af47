# `import` took a whole fabric for one switch, and `~` for a switch's name

A tester, a model that had written none of the code, found both by importing made-up lists of nodes.

**Cause.** A cloud's label for a whole fabric counted as a known tier. Where the nodes had no lower label of that cloud, it outranked their racks, and all hosts hung on one switch, with only a note.
The reader for large YAML files knew one spelling of null, so `rack: ~` named a switch. It also refused the aliases that Python's YAML writer makes, which 0.6.0 had read.

**Fix.** A fabric's label counts as a zone's does: it yields to any family that gives more, and alone it needs `--labels` if other labels divide the nodes.
The reader knows all of YAML's nulls, and leaves a text with aliases to the reader that limits them.

**Tests.** `test_nor_is_a_whole_fabric`, `test_no_spelling_of_null_names_a_switch` and `test_a_list_that_python_wrote_may_have_aliases` in `tests/model/test_import_guesses.py`.
