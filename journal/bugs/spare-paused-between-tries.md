# A spare that was paused early in a try gave up on a healthy job

**Fixed. Grade 2.** Found by a tester (a model). A spare was paused for longer than `rejoin_timeout_s`, starting in the 2 s before a try's first answer. It raised, and the next lost host ended the job.
A pause between two tries did the same only since 1aff069f.

**Cause.** The last word of the job's life was forgotten at the end of each try, so the pause counted as the job's silence.

**Fix.** That word also covers the next try, if that had no answer and lasted longer than a try can. It covers only one, so a dead job is still given up.

**Test.** `test_so_it_does_if_the_pause_begins_before_a_try_has_an_answer`.

**Limit.** With a `rejoin_timeout_s` under a try's length, such a pause that ends within seconds of the try's own end may still count. That is known only from reading.
