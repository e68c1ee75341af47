# A restore of only some controllers: no bug found

A tester, which is a model, suspected that it loses what was acknowledged. Another model tried it on real controllers, while a client submitted jobs and recorded the answers.

**Run.** Of three controllers, one got the backup, or two did, or one did and another was emptied. The rest kept running, or, in the last two cases, were killed too. Of five, three got it while two ran, and then one got it, two were emptied and all were killed.
After each of these seven, every acknowledged job and version was there.

**Why.** A backup that is put beside a later disk is an old disk, and the controllers go on from the most advanced one of that history. So the restore has no effect, which the manual now says.
