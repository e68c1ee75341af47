# New rates, or another job's agent on a new port, crashed agents

Two testers, which are models, found it. Behind ECMP switches, an agent died if it learned of the change just before a short step that then waited some seconds. Until it died, the step wrote to freed memory.

**Cause.** The C began the step on the old fabric's net. Python took it over, but booked it on the new fabric's sender, with the new net's path numbers. The old sender looked idle, so a sweep freed its net.

**Fix.** [A step ends on the net that began it, and a net has counted holders.](../nets-and-addresses.md) A new port no longer replaces a fabric.

**Cost.** One count for each lease, and for each step in Python.

**Tests.** `test_a_step_that_the_c_began_ends_on_its_own_net` and `test_a_thousand_changes_fail_no_call_and_leave_one_net`.
