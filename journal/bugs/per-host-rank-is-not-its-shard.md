# The manual named the wrong shard for a process with several ranks

Found by a tester, a model that had written none of the code.

**How it showed.** Under `launch --per-host`, a job that passed the shard of `RANK` held another than that of `state.rank`.

**Cause.** `RANK` counts processes, as PyTorch needs beside `WORLD_SIZE`, and the manual said that it was the rank's id.

**Fix.** The manual now names the first of `TIMEWEAVE_RANKS`. `RANK` is unchanged, since scripts give it to torchrun as `--node-rank`. Nor can `run` refuse a program that picks its shard by `RANK`. Such a program is right if it later takes `state.rank // 2` for its shard, with two ranks a process, and `run` is given the same arrays either way.

**Test.** `test_a_process_with_several_ranks_holds_the_shard_of_its_first` in `tests/recovery/test_spares.py`.
