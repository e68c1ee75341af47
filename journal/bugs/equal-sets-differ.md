# Replicas with equal sets were called different

A tester, which was a model that had written none of the code, found it. Every rank raised `StateError` at the first lost host.

**Cause.** A pickle lists a set in its process's own order.

**Fix.** Sets are saved sorted by their members' pickles. Dicts keep their order, which a program can rely on.

**Test.** `test_equal_sets_have_equal_images` in `tests/torch_backend/test_saving.py`.
