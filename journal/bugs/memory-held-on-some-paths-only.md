# A tensor's memory was held on some paths only

**Found by** a tester, which is a model, on real processes. A call sent another tensor's bytes, wrote into another tensor, or crashed.

| How it showed | Cause | Fix |
|---|---|---|
| `share_memory_()` on another thread, during a blocking call | The short way of blocking calls skipped the hold | Every call now passes `_enter` in `ordering/order.py`, which holds |
| `resize_(0)` on a plain subclass of `Tensor` | The hold tested for the exact type | It holds any tensor that has CPU memory of its own |
| `resize_(0)` on a shared tensor that numpy views, or on a tensor that numpy first viewed during a call | PyTorch pins such memory by making the storage not resizable. These storages were so already, and Timeweave later undid that | `Tensor.numpy` notes the view on the storage |
| Compiled code could not free a shared tensor | It calls C++, and only the Python method was wrapped | The compiler's operator calls that method |

**Rejected.** A shared storage that is truly resizable would need neither wrapper. Python has no way to make one: `_swap_data_ptr_` swaps the flag and the allocator with the memory. Writing to `StorageImpl`'s fields would depend on its layout.

**Cost.** See [the rules](../marks.md#what-it-costs).

**Tests.** `test_a_blocking_call_holds_its_memory` and the four after it, in `tests/torch_backend/test_marks.py`.

**A bug of the fix.** A second tester showed that a plain function in place of `Tensor.numpy` missed a subclass's table of overrides, could not be pickled, and failed `torch.compile` when it was called through the class. The wrapper now equals the plain method, and handles both. `test_the_wrapper_of_numpy_changes_no_program` shows it.
