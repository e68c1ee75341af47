# A pin whose carried file was damaged lapsed in silence

Suspected by a tester, a model that had written none of the code, and then shown on a lone controller.

**Cause.** A pin was carried to a topology once, and a file that no disk had was passed over with no reason given.

**Fix.** It is carried again. A sound carried file keeps the pin in force, and if no file is left, `job show` says so.

**Test.** `test_a_pins_damaged_file_is_carried_over_again_or_else_named` in `tests/control/test_restarts.py`.
