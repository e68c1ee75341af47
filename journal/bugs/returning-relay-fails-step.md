# A returning relay failed a step

Found by a tester, a model that had written none of the code. With `silence_s=2`, about one orderly restart in three did so.

**Cause.** The first heartbeat through it echoed one from before the restart. That moved the peer's last sign of life by 3 s, which ended the excuse, though the peer still seemed silent.

**Fix.** The excuse allows for what an old echo can prove.

**Test.** `test_the_first_beats_through_a_returning_relay_do_not_end_its_excuse`.

**Cost.** A host that falls silent within 4 s of its relay's leaving gets the relay's 25 s, whatever `silence_s` is.
