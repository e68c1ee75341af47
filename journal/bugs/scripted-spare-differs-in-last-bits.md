# Under TorchScript, a spare's gradients differ in their last bits

A model found it.

**Cause.** TorchScript optimizes a function once it has run, and then differentiates it by other formulas. A spare's function has yet to run.

**Fix.** Open. None was tried.

**Test.** `test_a_spares_scripted_gradients_have_the_same_bits`, of which one case is expected to fail. It runs only on the pinned PyTorch, whose formulas it depends on.
