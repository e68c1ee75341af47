# Thousands of open calls make a healthy rank late

Found by a tester, a model that had written none of the code. A rank that posted 6,000 `irecv`s on the rows of one tensor had posted half after 10 s, and
the job failed at its timeout. Gloo and 0.3.0 ran it.

**Cause.** Each call was compared with every open one, and that had become slower when it began to go by bytes. PyTorch's registry was swept whole at each call too.

**Fix.** Beyond eight, open calls are sorted by address (`client/torch/ordering/unfinished.py`), and a storage is swept only when its last call has ended.
Calls that all write the same bytes are still each compared, as in 0.3.0: 2,000 take about 4 s to queue.

**Test.** `tests/torch_backend/test_many_open.py` counts the comparisons, and checks on random views that no clash is missed.
