# `import` asked for `--merge` for a host that it was told to leave out

Found by a tester, which is a model.

**Cause.** Unclear LLDP names were refused before `--without` and `--hosts` were read.

**Fix.** They are refused once the roles are known, and only if they stay. One that `--hosts` omits stays if it would be taken for a switch.

**Test.** `test_nor_does_one_that_is_left_out` and the next, in `tests/model/test_import_guesses.py`.
