# With `silence_s=2`, a recorded run lost two healthy hosts, once

A model saw it on hosts that were short of processor time. They had been silent for 2 and 4 s. On such hosts a PyTorch `Job` with no fault also once did not end in 150 s.

**No test** of either, since each takes real processes that starve by chance. [A busy root's silence](../busy-hosts.md#a-root-that-is-behind) was mended on a simulated one.
