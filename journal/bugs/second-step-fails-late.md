# A port that slows late in a call's first step fails its second a minute later

A model found it in simulation, when three more bytes in a datagram made an error come after 85 s.

**Cause.** The port fell to 2% with under a third of the first step left. That step ended after 28 s, inside its limit, so the call was spared. The second step ran behind that port whole,
needed over 55 s, and failed when a connection starved. On other courses it finished, after up to 132 s.

**Fix.** In a step that leads to another, the root times the host that has most left to receive or deliver as if it began anew (`agree/sequel.py`). If that would pass the limit by a fifth, the call fails within its 30 s.
On real agents, such an all-reduce failed 23 s after the slowing.

**Failed try.** [Better probes](short-queue-fails-slow-step.md) alone put the error off to 93 s.

**Cost.** That forecast first [failed calls behind a slow trunk](slow-trunk-fails-all-reduce.md). It is now made only if every link that is named as slow is some host's one cable.

**Left.** Of 200 courses at 1 to 4%, none fails late, and 3 finish, after 50 to 62 s. [A second port that stops late in a slow first step](second-slowing-of-spared-step.md) is still reported late.

**Test.** `test_one_whose_second_step_would_pass_its_limit_fails_in_its_first`.
