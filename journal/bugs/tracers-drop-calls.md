# A tracer left calls out of its graph, and autograd missed a gather

A tester, a model that had written none of the code, listed these as leads. `torch.jit.trace` and `make_fx` made graphs without the collective. A
gather into a tensor that autograd had saved went unnoticed. A destroyed group inside one host kept its shared memory until a garbage collection.

**Cause.** The backend bypasses the dispatcher, where tracers look and versions are counted. The memory hung on a cycle of references.

**Fix.** Calls are refused under these tracers. The calls that count as a write on Gloo do so here. Destroying a group drops its memory.

**Tests.** `test_a_tracer_that_would_drop_a_call_is_refused` and `test_autograd_notices_a_gather_into_a_saved_tensor` in
`tests/torch_backend/test_queued.py`, and `idle_memory` in `one_host.py`.

**Not changed.** Destroying a group frees the tensors of its failed calls even if the program never waited for them. Otherwise a job that restarts in
its own process would fail on its first use of them.
