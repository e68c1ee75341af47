# A `Job` lost parts of a trainer's state, and a last copy was given up early

Found by a reviewer, a model that had written none of the code, by reading it and then trying real processes. None of these was in a release.

Ten habits of trainers ran under a `Job` that lost a rank, and in plain PyTorch. Nine ended with other values, and no error. Only tied weights were right.
The earlier tests compared a `Job` with a `Job`, which hides whatever loading does to both, since the first generation also loads its own image.

| What happened | Cause | Fix |
|---|---|---|
| Gradients that add up over several steps were lost, also under FSDP and DDP | Every generation cleared them | They are each rank's own state. Those that FSDP has not reduced are refused |
| An optimizer's 32-bit state was rounded to its 16-bit weights | `Optimizer.load_state_dict` casts it | Values whose dtype has changed are put back |
| Fused Adam went wrong on a transposed weight | Images were loaded contiguous, and the kernel takes moments to lie like their weight | An image keeps the order of the dimensions |
| A spare trained a frozen layer, and used dropout that had been turned off | No `state_dict` has `requires_grad` or `training` | Both are kept |
| A buffer that starts as `None` never reached the spare. One that layers shared, and was not persistent, stopped being shared | `load_state_dict(strict=False)`, and `setattr` | Buffers are kept by layer, and filled in place where they can be |
| With a short `silence_s`, a pause of 12 s of a shard's two holders ended the job with `StateError` (simulated) | A former keeper still had a copy from many steps before, so the reform did not wait for the last one | Only an image that all could go back to counts as held |
| After `break`, calls were refused and spares waited 300 s | Nothing ended the loop | Calls are allowed, and closing the `Job` announces the end after a barrier |
| A second `steps` had no protection (by reading) | The launch had announced its end | It is refused |

A generator cannot tell `break` from an exception in the middle of `optimizer.step()`. So it makes no call as it is closed, and never numbers that state.

**Left open.**

- Replicas are not compared after `break`, and a failure in that last step makes later calls raise.
- DDP's record of which parameters `no_sync` passes used is not kept from one step to the next (by reading).
- The spares of a job that ends in an error on every rank still wait for `rejoin_timeout_s`.
- A survivors' schedule is not verified again. It keeps paths that the lost host relayed, and senders must find a way round those.

**Nothing wrong was found** in over 100 simulated starts of survivors on random topologies: all three collectives, relays, sparse matrices, and a lost host that was not the last.

**Tests.** `tests/torch_backend/habits.py`, and `test_an_outdated_copy_does_not_end_the_wait_for_a_shards_last_holders`.
