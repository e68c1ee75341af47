# Helpers of modules and optimizers were skipped

A tester, which is a model, found it. A hand-written schedule, a replay buffer, a queue, a long list of lists, a partial's generator, a hook's object and an optimizer's clipper each gave wrong weights after a lost host.

**Cause.** The walk took them for a trainer, for data or for constants, or trusted a `state_dict` that nobody calls.

**Fix.** It looks into all of these. A data set that a module holds is now copied in each step.

**Test.** `HasHelpers`, in `tests/torch_backend/`.
