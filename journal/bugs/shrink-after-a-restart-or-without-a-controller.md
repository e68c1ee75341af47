# A shrink failed after an agent's restart, and raised late with no controller

**Found by** a tester, which is a model, on real processes.

**After a restart.** A host died, and then a survivor's agent restarted in order. The shrink, and any new subgroup, called that healthy host dead. A broken group hears of no restart, so its subgroups name the old agent. The rank on that host gave up, where the others were ready to resume. Now a new subgroup of a failed parent resumes if its own agent is not the one that it names.

**With no controller,** the error took 40 s. The survivors' meeting waited 28 s, and a last try of 4 s took 12, since its requests' timeouts ignored the time that was left. Now there is no last try after `no-schedule`, and a process that is joining for the first time overruns its patience by at most 4.5 s. A shrink's launch waits 24 s, where it waited 28.

**Tests.** `test_survivors_make_a_subgroup_though_an_agent_has_restarted_since_the_loss` and `test_a_paused_controller_puts_off_the_error_of_connect_by_little` in `tests/client/simulation/test_hearsay.py`.
