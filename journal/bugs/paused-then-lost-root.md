# A root that pauses and is then lost forgets the first fault

A lead from reading, by a model. Of 150 simulated long calls with a fault, a pause of the root and then its loss, 7 failed after 30.1 to 35.2 s.

**Causes.** The pause took the time in which a deaf peer would have become a trouble, so the step was spared, and sparing forgave that peer until probes showed a cut.
A root that had just woken also put the date forward by what had waited in its socket.

**Fix.** Probes begin 12 s after the slowing, so a cut is known before the step can be spared. A deafness of 16 s needs a trial of only 3 s. A root that has just woken, or has not heard all hosts for 16 s, spares no step with a deaf peer.
One that has just woken may deny a trouble, but puts no date forward.

**A wrong step.** With early probes, the root at first preferred a new cut to an older deafness, though the step was not spared.
They also made a healthy long step on thin links send frames twice, so such a step now sends none.
Gateway history 2041 also failed a step, with early probes and a further byte in each trouble. Thin ways now get no early probes, and that byte is gone. A history that turns on one byte passes only by luck.

**Test.** `test_a_root_that_pauses_and_is_then_lost_forgets_no_fault`, of which the first two cases fail without the fix.
