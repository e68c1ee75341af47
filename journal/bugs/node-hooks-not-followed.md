# The object of a hook on a graph's node, or on all modules, was not put back

**Found by** a tester, which is a model. After a host's loss, a reducer that hooked each gradient's accumulator kept a half-filled bucket, and the weights were wrong with no error.

**Cause.** Hooks were found only through the modules and tensors that held them.

**Fix.** Every table of hooks in the process is searched for the program's own. Putting back PyTorch's tables of global hooks [was undone](spare-keeps-global-hook.md).

**Limits.** An installed package's hook on a node is not followed, and a hook that the loop adds to a lasting node is not taken away.

**Test.** `test_hooks_on_nodes_and_on_all_modules_are_followed` in `tests/torch_backend/test_repeats.py`.
