# With no controller, a first message failed once any other rank had left

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** `no schedule after 28 s`, for a first message or a new subgroup's barrier.

**Cause.** A new group takes its direct schedule from another of its launch that is running. The exit had ended the only one.

**Fix.** An agent keeps the direct schedule of a group that only an exit has ended, for as long as one of its clients holds that group.

**A failed try.** The first version read the parts of a group that had closed, which ended the agent.

**Test.** `tests/simulation/test_direct_after_exit.py`.
