# A second loss reached no distant rank

A tester, which was a model that had written none of the code, found it. Survivors had gone on in whole groups.

**Cause.** A rank gave or heeded one alarm for each launch.

**Fix.** The [new rule for alarms](ddp-in-mesh-never-raises.md). A rank ignores only the losses that it knows, and those within 5 s of one, if the group has not gone on since.

**Test.** `test_after_a_loss[a_second_loss_is_heard_too]` in `tests/torch_backend/test_losing.py`.
