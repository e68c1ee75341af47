# A route failed after its first backward pass

Found by a tester, a model that had written none of the code. A later step that reused it raised "backward through the graph a second time".

**Cause.** Each call along a route hangs on the route's dispatch in autograd's graph, so that a rank with no rows still goes backward through that.

**Fix.** Once that node is freed, calls no longer hang on it.

**Test.** `test_an_argument_is_honoured_or_refused[a_route_outlives_its_backward_pass]` in `tests/torch_backend/test_deep_ep.py`.

**Still open.** Two uses that are both made before either goes backward, each with a pass of its own, share the first dispatch, so the first pass needs `retain_graph=True` (`test_two_uses_of_a_route_go_backward_in_turn`). Never linking a dispatch to its handle would mend that, but a rank with no rows would then skip the first dispatch's backward step in programs that use both.

**No rule of one rank can mend it.** A rank that skips its experts runs the same code whether the others' second results use the first rows or not, and must go backward through the first dispatch only if they do.
Asking them would add a step and a search of the graph to each combine, and a compiled combine has no graph to search. That was not built.
