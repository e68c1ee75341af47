# A root that only its neighbours reach fails a step

Found by a tester, a model. On 72 hosts, one of the root's leaves lost its uplinks and its other cable was cut. Eleven neighbours could relay, yet healthy hosts were called silent.

**Cause.** Where routes are known, the search for a heartbeat's way made one try every 0.5 s, and each loss only raised prices. Most of the 60 searches took under 10 s, but in one simulated
run of three, one took over 20 s. Frames found their way sooner, since other frames clear links.

**Fix.** After four different ways have failed, a volley of scouts goes by way of both ends' neighbours, as it does where switches hash. A host also tries the relay that has just led it to
another host (`Scouts.follow`), so a root needs only one lucky search. With the volley alone, the step took 6 to 10 s.

**Cost.** A host that is really lost draws up to 12 more datagrams for each try, in a network with many ways.

**Test.** `tests/simulation/test_root_behind_relay.py`.

## It came back

Before 0.7.0 the tester's script failed in its fifth round, with idle cores: one host "got no data through" to the root for 24 s. The test above had hidden that, since it cuts after the first step.
After three healthy steps, 3 of 9 simulated runs failed. So did 1 of 12 on 0.6.0, though the script passed its twelve rounds there.

**Cause.** A sender asked for its scouts' proof only if the likeliest path of its copies had a relay. In the failed run, prices kept some dead direct path the likeliest for 24 s.
A scout came back by a neighbour after 10 s, and no copy ever took its way. My first guess was the new tree of small calls, but planned all-to-alls failed too.

**Fix.** A copy takes a recent proof, whatever the likeliest path is. Then none of 18 runs failed, and the slowest took 16 s. The script then passed its twelve rounds, whose slowest steps took 2 to 11 s.

**Still slow.** On the tree, the simulated steps round such cuts took 10 to 16 s, where 0.6.0's plans of the same all-gather took 4 to 6 s. I did not find out why.
