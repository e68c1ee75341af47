# `all_to_all_single` fails if only some ranks pass split sizes

Found by a tester, a model that had written none of the code. A rank whose splits are equal passes none, the others pass theirs, and all failed with
"calls do not match". Gloo takes it.

**Cause.** An even all-to-all and one with counts are different calls to the agents, with different schedules. No rank can tell from its own arguments
which of them the others make.

**Fix.** Where the two meet, the even one gets counts. Inside a host its agent adds them. Between hosts, the root takes a host with the even call for one
that has not called yet, and tells it to start the step again with counts (`Recount`). That is safe, as the even step cannot have become whole: frames carry
their call's signature, and it needs some from the other host. An empty step is whole at once, so the PyTorch backend always gives that counts.

**Not built.** Sending counts always would take every even call off the schedule that was planned or pinned for its size. Asking first would add a step
to every all-to-all.

**Cost.** A new datagram in protocol 4. Only a step that would have failed is slower: it waits until the root has heard of the even calls.

**Tests.** `test_only_some_ranks_pass_split_sizes` in `tests/torch_backend/test_like_gloo.py`, and `tests/simulation/test_some_counts.py`.
