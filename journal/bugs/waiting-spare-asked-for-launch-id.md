# A waiting spare's error asked for the id that it had shown

A model noted it while it worked on [another bug](restart-beside-silent-member-stalls.md), and another showed it on the simulated cluster.

**How it showed.** Every member was frozen or killed. After `rejoin_timeout_s` the spare raised, as it should, but said that a replacement "must show its launch's id".

**Cause.** With no member present, the controllers had one reason for all who asked, which was written for strangers.

**Fix.** A process that the launch may admit is told that no member has come to give it a rank. Only the words change.

**Test.** `test_a_spare_whose_members_stay_away_is_not_asked_for_its_launchs_id`.
