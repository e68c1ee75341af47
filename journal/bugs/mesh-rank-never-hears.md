# In a device mesh, a rank that shared no call with a dead host got no error

A tester, which was a model that had written none of the code, found it. It waited for a neighbour that had raised and was writing a checkpoint.

**Cause.** Each group fails on its own, and that neighbour was only late.

**Fix.** A rank that has had the error passes it on in each group that it has not used since, 20 s after the loss (`client/torch/backend/alarms.py`).

**Not built.** Aborting all groups at the first error would break survivors that go on in the whole ones. The idle world group cannot carry the news, since it also ends when a rank has simply finished.

**Cost.** A thread for each launch with several groups, and one idle subgroup for each group in which a call has waited for 2 s. Those subgroups [have since gone](ddp-in-mesh-never-raises.md).

**Test.** `test_after_a_loss[a_distant_rank_hears]` in `tests/torch_backend/test_losing.py`.
