# A test's alarm counted the time that PyTorch takes to unload

`test_an_eager_call_takes_an_empty_functional_result` failed once in CI, beside other work at a load of about 100. One rank exited with 0, and the other was ended by its alarm of 12 s.

**Cause.** The alarm is there to end a call that waits for itself, but it ran on until the process was gone. With 16 such processes on two cores, the calls and `destroy_process_group`
took 3.1 s, as on idle cores, and the processes were gone only after up to 15.6 s. None of 21 runs hung. A first guess was a hang in the client's exit.

**Fix.** The program cancels its alarm once the group is destroyed. The calls keep their 12 s. A hang in the exit still fails the test, but only at the launch's limit of 400 s.
