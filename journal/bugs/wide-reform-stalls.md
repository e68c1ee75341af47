# A job of 2,016 hosts did not reform

**Found by.** A model tester.

**How it showed.** On 128 separate machines, a `run` job with 32 spares lost one host, and had not reformed 80 s later. The lead changed hands twice. Scripted hosts showed the same on one busy machine.

**Cause.** The leader's look at a meeting was quadratic, it took its own queue for the hosts' silence, and the lead's probes shared its event loop.

**Fix.** The stall is gone: see [the design](../wide-reform.md), which also lists what is left.

**Test.** `tests/storage/test_apart.py`, `tests/control/test_wide_seating.py` and `test_an_anchor_is_replaced_for_its_own_silence_and_not_for_the_leaders_queue`.
