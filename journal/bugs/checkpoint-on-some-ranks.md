# A checkpoint that ends in a dispatch or a combine must now be on all ranks

Found by a developer, a model, by running 1,112 small programs of two ranks on 0.3.0 and on this release. 175 that failed there now work, and none gives
another result. 69 that worked there fail with "calls do not match". In each, the program gives one rank a checkpoint, or `fullgraph=True` with one, and not the other.

**Cause.** A checkpoint recomputes only as far as its last saved tensor. In 0.3.0 a dispatch, and a combine without weights, saved none, so a checkpoint that ended
in one did not repeat it. Each now saves one, so that [an idle rank](idle-expert-rank-breaks-backward.md), or one that Dynamo has given up, repeats
what the others do. Likewise a frozen combine in a whole graph [now has a backward pass](frozen-layers-idle-rank.md), which makes its checkpoint repeat it.

**Open.** A rank whose checkpoint ends in a call cannot tell whether the others have none, or have one that goes on beyond the call.

| Not built | Why |
|---|---|
| Saving nothing, as 0.3.0 did | Ranks that run the same code would fail again, and only once the routing leaves one idle |
| Asking whether all ranks are in a checkpoint | A combine has no step that could carry the answer, so training would take one more for each. A dispatch has no bit to spare |
| Keeping the results, so that no call is repeated | Every checkpoint would hold its rows, which is the memory that it is there to save |

**Tests.** The four cases of `test_ranks_may_differ_going_backward` that begin with `one_rank`, in `tests/torch_backend/test_compiled_experts.py`, are expected to fail.
All pass on 0.3.0. `test_ranks_that_differ_going_backward_get_no_wrong_result` holds them to the error.
