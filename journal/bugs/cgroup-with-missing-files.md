# A cgroup that lacks a file would stop the agent

**Found by** a tester, which is a model, by reading the check of a cgroup's memory. It was not seen on a real machine.

**Cause.** The agent opened the files of usage and statistics wherever it found a limit. A sandbox may offer only the limit.

**Fix.** A group counts only if all three can be read.

**Test.** `test_a_cgroup_that_shows_only_its_limit_is_passed_over`.
