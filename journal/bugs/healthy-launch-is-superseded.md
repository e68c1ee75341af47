# A new launch ended a healthy one that it had nothing to do with

A fix caused it, and no release had it. Found by a tester, a model that had written none of the code.

**How it showed.** The old one had lost its management network, or waited in a reform, or the controller itself had been cut off.

**Cause.** [The rule for relaunches](relaunch-beside-the-old-launch.md) took the default job's name for a name, and each of those for the launch's silence.

**Fix.** It needs a name of the job's own, no rank in a reform, and silence while other hosts are heard.

**Test.** `test_a_launch_that_waits_in_a_reform_for_silent_hosts_is_not_ended_by_another` and `test_the_controllers_own_deafness_is_no_silence_of_a_launch` in `tests/client/simulation/test_who_goes_on.py`.
