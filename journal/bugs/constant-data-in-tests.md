# Some tests sent data that packs to almost nothing

A model that read the tests suspected it. Such a test loads its links far less than it seems to.

**How they were found.** One run of the whole suite logged each test in which a real client's call had lost over half of its bytes to packing. The simulations were not looked at.

**Fix.** The steps of `tests/agent/test_hashed_fabric.py` and `test_no_thread_writes_after_an_abort` send noise, with the same limits.
Two tests of memory and offsets, and three calls of the recorder, still pack. None of those depends on a link's time.
