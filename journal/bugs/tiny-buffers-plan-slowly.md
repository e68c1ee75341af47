# With relay buffers of 4 KiB, planning a large sum takes many minutes (open)

Suspected by a tester, a model that had written none of the code: `plan` had not ended after 110 s. It was a `groups` workload of 512 MiB on 13 of 20 hosts, some with such buffers.

**Seen.** It had not ended after seven minutes of processor time. At a 64th, a 32nd and a 16th of the size it took 13, 21 and 49 s on a busy machine, so it seems slow and not stuck.

**Cause,** by reading. Chunks must fit the buffers, so there are over 100,000. The flood of `plan/gather/flood.py` searches them for each send, and is run again for each window.

**Not tried.** A fix. The service ends such a solve at its limit. There is no test, as one could only assert a speed.
