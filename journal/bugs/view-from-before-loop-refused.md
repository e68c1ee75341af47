# A view from before the loop was refused as an earlier step's graph

A tester, which is a model, found it. A hook kept its last input, a view of a parameter, and the second step was refused with no fault. It came with the guard on kept graphs.

**Cause.** The guard went on the graph of any tensor that the state held.

**Fix.** Tensors that had a graph before the loop are exempt, since a spare makes them too.

**Cost.** One more search of the heap before the loop.

**Test.** `test_a_view_from_before_the_loop_is_no_earlier_steps_graph`, in `tests/torch_backend/test_reached.py`.
