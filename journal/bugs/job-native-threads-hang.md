# A library's native threads from before `Job()` hang the first step

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** After `tokenizers`, polars or `torch.jit.fork` had started a pool, the worker waited for ever for threads that a fork does not have.

**Cause.** `Job()` looked only at Python's threads.

**Fix.** It looks at every thread of the process, and finds its library from the code on its stack, since most have no name. It refuses all but those of libraries that outlive a fork, and turns the pool of `tokenizers` off. By trial, the threads of pyarrow, OpenBLAS, numba, OpenCV and of importing polars pass.

**Cost.** A program that used an unknown pool only before `Job()` is refused too.

**Test.** `test_a_native_thread_is_refused_by_its_library` in `tests/torch_backend/job/test_forked.py`.
