# A rank that began to wait long after a loss got no error

A tester, which was a model that had written none of the code, found it. The rank was busy for 45 s, and then waited for one that had raised.

**Cause.** The alarm was given once. It was probably lost once the agents stopped repeating that subgroup's verdict, after 25 s. This was not traced.

**Fix.** The [new rule for alarms](ddp-in-mesh-never-raises.md). An alarm lasts until its rank calls.

**Test.** `test_after_a_loss[every_way_of_waiting_ends]` in `tests/torch_backend/test_losing.py`.
