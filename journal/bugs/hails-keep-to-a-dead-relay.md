# Every try to reach a silent peer went through a dead relay

Gateway history 557 showed it, once an unrelated change had moved its random draws. A step failed after 24 s, though a way round was left.

**Cause.** A link was cleared if a frame had crossed it since the peer fell silent. The relay died 0.3 s after that, so it stayed cleared, and none of 50
tries avoided it. Prices also grew only in proportion to tries, so a long way round soon cost more than the dead relay.

**Fix.** A crossing clears a link for 6 s, and each try doubles a price.

**Failed try.** The first change alone sent 7 of 55 tries round the relay, and the storm took them all.

**Test.** `test_lost_frames_in_the_windows_do_not_hold_back_a_way_round_a_dead_relay[557]` in `tests/simulation/test_storms.py`.

**Not changed.** Resends clear a link by the same old rule (`_after_loss` in `send/repair.py`), so it is the hails that find the way. A limit of 3 s there alone also
saved this step. It was not tested together with the fix above, and was left out.
