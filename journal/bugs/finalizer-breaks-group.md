# A finalizer that waits for a call breaks the group, or hangs

Found by a model that read `client/torch/ordering/entering.py`. A program whose handles wait for their calls in `__del__` failed at its third all-reduce, with an error
about a signal's handler. 0.3.0 ran it. With messages it hung, as did 0.3.0: the finalizer ran on the thread that moves them.

**Cause.** The garbage collector runs finalizers wherever an object is made: in the middle of a call, where the backend took them for handlers, or on
the backend's own threads.

**Fix.** While the main thread is in a call, the collector's first threshold is 1,000 higher, so a collection comes after the call. A wait that
interrupts a call all the same, or is on one of the backend's threads, leaves the work to another thread. It gives up after 1 s and leaves the group whole.
Aborting or destroying a group there is left to another thread too. In that program, all of about 6,000 finalizers' waits then returned.

**What remains.** Such a wait raises if the call is slow or needs the interrupted code, where Gloo's would return. A new call from a finalizer that interrupts
another thread's call on the same group is still refused. Python cannot keep collections off a thread.

**Not built.** Turning the collector off during calls would stop it for good in a program with a thread that listens. Keeping all young objects alive through
such a collection would promote large garbage to the oldest generation.

**Cost.** Under a microsecond a call, by estimate.

**Test.** `tests/torch_backend/test_finalizers.py`.
