# Two disks from before a restore outvoted it

Found by a tester, a model that had written none of the code. A job, a version and a drain that had been acknowledged since were set aside.

**Cause.** The history with most disks won. Lineages alone cannot tell this from one stray disk of a history that a later restore undid.

**Fix.** Each founding stores its date, the median of the controllers' clocks. If an outvoted history of this cluster began after the winner's, the controllers refuse and name
the disks. A date never chooses a copy. At first the controller that had kept running blamed its peers, and now it gives that reason too.

**Test.** `test_two_disks_from_before_a_restore_return_together_and_undo_nothing`.

**Cost.** If most clocks were set back before a restore, one old disk and a power loss can cause a needless refusal. That proved [a bug of its own](dates-let-old-disks-win.md).
