# A lone controller with a hung disk said that it was ready

Found by a tester, a model that had written none of the code. One of three blamed its peers.

**Cause.** A lone store never asked its watchdog, and the watchdog does not see etcd's writes.

**Fix.** A lone store reports the stall, and refuses commits during it. One of several that is not ready tries its disk. Work on etcd's folder has left the event loop, where
a hung disk would have silenced the controller.

**Test.** `tests/storage/test_hung_disk.py`.

**Cost.** A lone controller's write of over 5 s ends its term.
