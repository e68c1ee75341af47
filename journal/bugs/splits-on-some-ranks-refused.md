# `all_to_all_single` fails if only some ranks pass split sizes

Found by a tester, a model that had written none of the code. A rank whose splits are equal passes none, the others pass theirs, and all fail with
"calls do not match". Gloo takes it. **It is open.**

**Cause.** An even all-to-all and one with counts are different calls to the agents, with different schedules. No rank can tell from its own arguments
which of them the others make.

**Fixes that were considered, and not built.** Sending counts always would take every even call off the schedule that was planned or pinned for its
size. Asking first would add a step to every all-to-all. The right fix is for the agents' root to turn such a step into one with counts.

**Test.** `test_only_some_ranks_pass_split_sizes` in `tests/torch_backend/test_like_gloo.py`, which is expected to fail.
