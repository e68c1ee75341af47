# A launch went on twice when its hosts' caches were rolled back too

Found by the model that wrote [the fix for lost caches](forgetful-agents-go-on-twice.md), in a test.

**Cause.** An agent with an old `--cache` vouched that its host had had no part in a later generation.

**Fix, in part.** An agent notes when its file's inode last changed, which no copy keeps. A cache that was put back from a backup now vouches for nothing, as a lost one does.

**Why the rest cannot be detected.** Let hosts A and B be the halves of a launch. Compare two histories that start at one moment:

1. The machines of A and the controllers are snapshotted. B is cut off, and A goes on, as it must. The machines are rolled back and boot.
2. Those machines lose power, and boot later.

Every disk, every memory and every message that B got are the same in both, so the controllers must decide alike. The only safe answer to the first is that B never goes on, even with every agent back.
If a lone controller shares a machine with a host, the second is one reboot, which would then end any job of two hosts or with a small `min_size`. A job is promised to outlive that, so this was not chosen.
A snapshot that includes memory shows no start at all, and is the same as a pause. There, no rule is safe that ever lets half go on.

The two sides never run at once, since the rollback ends A's ranks. What is wrong is that B makes steps under numbers that A had used.

**Test.** `test_a_cache_that_was_put_back_from_a_copy_vouches_for_nothing`. `test_a_launch_goes_on_once_though_its_hosts_caches_are_rolled_back_too` shows the rest, and is expected to fail.

**Cost.** Moving a cache or changing its owner counts as losing it, if all controllers restart meanwhile.

**Given up.** A second model checked the argument, and weighed a tie-break by which only the half with the lowest rank may go on. It would pass the test, but the loss of that half would then end a job with no rollback at all.
It also leaves the same two histories for `min_size` and for replacements. Only a witness that no snapshot reaches can tell them apart.

**Tried, and undone.** After a start of all controllers, no host's word counted for a launch until that had been seen working. The test then passed. But `test_after_a_restart_most_go_on_without_a_silent_host` failed:
after a plain restart, the half of a job whose fellows had died could never go on. Those two tests give the controllers the same store and the same request of ranks 2 and 3.
The one that must be refused only has one more host that vouches for the launch, as a plain restart may have too.

**Closed.** Caches no longer count. [The ranks' own memory decides](../one-history.md), and half of a job that fails while all controllers restart must be launched again. The test passes.
