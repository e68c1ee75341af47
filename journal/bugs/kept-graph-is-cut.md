# A hidden state came back without its graph

A tester, which is a model, found it. Backpropagation over three steps had wrong gradients after a lost host.

**Cause.** Autograd's graph cannot be saved.

**Fix.** A tensor that is saved with a graph gets a hook, which refuses a later backward pass by the tensor's path. A module may still keep its last output.

**Test.** `test_a_backward_pass_through_an_earlier_steps_graph_is_refused`, in `tests/torch_backend/`.
