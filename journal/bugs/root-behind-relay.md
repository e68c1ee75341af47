# A root that only its neighbours reach fails a step

Found by a tester, a model. On 72 hosts, one of the root's leaves lost its uplinks and its other cable was cut. Eleven neighbours could relay, yet healthy hosts were called silent.

**Cause.** Where routes are known, the search for a heartbeat's way made one try every 0.5 s, and each loss only raised prices. Most of the 60 searches took under 10 s, but in one simulated
run of three, one took over 20 s. Frames found their way sooner, since other frames clear links.

**Fix.** After four different ways have failed, a volley of scouts goes by way of both ends' neighbours, as it does where switches hash. A host also tries the relay that has just led it to
another host (`Scouts.follow`), so a root needs only one lucky search. With the volley alone, the step took 6 to 10 s.

**Cost.** A host that is really lost draws up to 12 more datagrams for each try, in a network with many ways.

**Test.** `tests/simulation/test_root_behind_relay.py`.
