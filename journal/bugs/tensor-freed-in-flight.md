# A call used a tensor's memory after the program had freed it

**How it showed.** An asynchronous call, and then `untyped_storage().resize_(0)`, `resize_` or `share_memory_` on its tensor: the call sent another tensor's bytes, or wrote into one.

**Cause.** A call kept the storage alive, but a storage can replace its memory. An earlier fix kept only a shared tensor's memory, and only once its call had left the backlog.

**Fix.** While a call is open, its storages only borrow their memory, so C++ refuses to resize them. Their Python methods first wait for the call. A tensor that its storage no longer holds is refused.
Letting the call keep the old memory would not block, but a moved output would lose its result. A lazy clone would move the program's tensor at its next write.

**Test.** `check_moved_in_flight` and `check_freed_before` in `tests/torch_backend/shared_tensors.py`.
