# A fake DOT node became a host or a spine

Found by a tester, a model that had written none of the code. `function=fake` only gives uncabled ports a far end.

**Cause.** That function was not known, so the ports' names decided.

**Fix.** It is left out, with a note.

**Test.** `test_a_fake_device_is_left_out` in `tests/model/test_import_guesses.py`.
