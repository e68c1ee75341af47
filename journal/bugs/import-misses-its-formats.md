# `import` did not know some files of its own formats

Found by a tester, a model that had written none of the code. Slurm's YAML with sorted keys, and DOT with comments in its head.

**Cause.** Both signatures took one spelling.

**Fix.** They allow any order of keys, and comments.

**Test.** `test_comments_may_stand_anywhere_in_a_graphs_head` and `test_slurms_keys_may_come_in_any_order` in `tests/model/test_import_guesses.py`.
