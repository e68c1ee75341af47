# A host that was lost during another's restart was in no error's fields

A tester, which was a model, found it. The text named the host, but `ranks` and `hosts` were empty, so `shrink_group` would have left out nobody.

**Cause.** While a group resumes, the controllers find the loss, and they spoke only in words.

**Fix.** Their answers carry a cause, and so does the word of a rank that gives up.

**Test.** `test_a_host_that_is_lost_during_anothers_restart_is_named_in_the_fields` in `tests/client/simulation/test_message_times.py`.
