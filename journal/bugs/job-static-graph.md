# A static-graph DDP job dies at a resume

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With `static_graph=True` and `no_sync`, a resume at an unsynced step met an assertion of PyTorch's on all ranks.

**Cause.** A new DDP learns its graph from its first pass, which must be a synced one.

**Fix.** The resumed worker makes that pass a synced one, and then puts each rank's own gradients back. A first try only put off the learning until a synced pass. The reducer had counted the hooks of the earlier passes too, so it then reduced only in every third pass, which the comparison of replicas caught.

**Cost.** One more reduction in such a resume.

**Test.** The case `bucket_views_of_a_static_graph` in `tests/torch_backend/job/test_models.py`, which now accumulates under `no_sync`.
