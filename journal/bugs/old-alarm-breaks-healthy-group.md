# An old alarm broke a healthy group

A tester, which was a model that had written none of the code, found it. After 100 good calls, a rank was 4 s late.

**Cause.** Nothing withdrew an alarm.

**Fix.** The [new rule for alarms](ddp-in-mesh-never-raises.md). The rank's next call withdraws it.

**Test.** `test_after_a_loss[a_call_withdraws_the_alarm]` in `tests/torch_backend/test_losing.py`.
