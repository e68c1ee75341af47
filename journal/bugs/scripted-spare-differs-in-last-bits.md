# Under TorchScript, a spare's gradients differ in their last bits

A model found it.

**Cause.** TorchScript optimizes a function once it has run, and then differentiates it by other formulas. A spare's function has yet to run.

**Open.** Two tries failed, in one process.

- With `torch.jit.optimized_execution(False)` all passes agree, but from the second on they differ from those of a loop with no `Job`.
- A spare first called each function once more, on copies of its tensors and of the generator. Two pure functions then gave the right bits. But one that counts in a list of tensors counted twice, and its gradients were wholly wrong. Copying more would not cover a function that calls back into Python.

A survivor that repeats a function's first pass has the opposite trouble. A private call of PyTorch's made the function cold again, and no public one was found.

**Test.** `test_a_spares_scripted_gradients_have_the_same_bits`, of which one case is expected to fail. It runs only on the pinned PyTorch, whose formulas it depends on.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `torchscript` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
