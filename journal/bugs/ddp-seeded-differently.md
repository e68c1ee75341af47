# Ranks that were seeded differently trained different weights under DDP

A model that read the manual found it. Nothing raised if the model was in `sharded`.

**Cause.** A `Job` needs `init_sync=False`, and only replicas are compared.

**Fix.** Step 0 compares a digest of the trained weights within each DDP's group, and raises `StateError`.

**Test.** `test_ddp_on_ranks_that_were_seeded_differently_is_refused` in `tests/torch_backend/test_outliving.py`.
