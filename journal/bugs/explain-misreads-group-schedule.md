# `explain` misread a group's share

Found by a tester, a model that had written none of the code. It said that no upgrade would help, and called healthy cables slow.

**Cause.** A changed topology kept the old share, and shares were compared as if they were rates.

**Fix.** Cables are judged and changed in the whole topology, and the group keeps its part of each. No new plan's time is promised, since that depends on the whole job.

**Test.** `test_a_groups_share_is_no_slow_link_and_grows_with_its_cables`.
