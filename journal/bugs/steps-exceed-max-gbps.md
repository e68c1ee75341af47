# Steps passed a link's `max_gbps`

Found by a tester, a model that had written none of the code. Short steps, and steps with skewed counts, sent 2 to 9 times as much.

**Cause.** Only the plan and the coordinator knew the ceiling, and such steps were over before any advice.

**Fix.** A step opens no faster than its part of each ceiling allows, and what it has not paid for delays the host's next one. That also holds a
published plan to the ceilings of a slowed testbed.

**Wrong guesses.** The first fix passed the script, but not the simulator: a host that only receives never reported its link's load, so
advice allowed 8 times the ceiling. Senders now count such links. And a plan's share did not show how many groups divide a ceiling, since a
rival that slows every route alike causes no replan, so the controllers count them.

**The tester's script** sends zeros and counts the payload, so since packing it shows 2.86 times the ceiling. With random bytes, and nothing else changed, its two cases
show 0.99 and 0.92 on real links.

**Cost.** None without `max_gbps`. With it, a call with counts takes each of a link's senders to have as much as itself until advice comes.

**Test.** `test_steps_keep_to_a_links_ceiling` in `tests/simulated/test_ceilings.py`.
