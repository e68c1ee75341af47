# Behind ECMP switches, steps of 256 and 512 hosts miss their bound

Models measured [an all-to-all of 512 simulated hosts](../whole-job.md) at 1.3 times the bound, with a healthy leaf rated slow. On 256 hosts, the step of a cut and the next took 1.2 to 1.4. [Later runs](../healing.md#with-real-bytes) of a cut took at most 1.19, but they are few.

**Tried.** On 16 simulated hosts, those two steps took 1.02 to 1.06 on three seeds.

**No test,** since it needs that size, and one such step takes the simulator minutes.
