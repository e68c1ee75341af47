# `why` said that a slow link had healed

**Found by.** A model tester.

**How it showed.** About one answer in ten, 4 to 10 s after an uplink had been slowed for good.

**Cause.** One later step that lacked the link's rating was taken for proof.

**Fix.** A link has healed only once the group's steps have lacked it for 10 s. Until then `why` does not say.

**Test.** `test_a_link_has_not_healed_just_because_one_later_step_lacks_its_rating`.
