# A global hook that the loop added ran twice, or not at all

**Open.** The change that this describes [was undone](filling-in-place-broke-ordinary-loops.md).

**Found by** a tester, which is a model. A repeated step added it again, and a spare lacked it. The weights were wrong, with no error.

**Cause.** No image has PyTorch's global tables. [Saving them](spare-keeps-global-hook.md) gave a spare a hook without its handle.

**The try.** `client/torch/outsiders.py` wraps each such hook of the program's. After a load, one that the image lacks sleeps until the step that added it, and gives way if the program adds its like. The wrapper also sees whether the hook changes a tensor. A process that lacks such a hook is refused by name, unless the program adds it in that step. A handle on a module now leads to the real table after a load.

**Limits.** A hook that the program renews, or adds under a known flag, is not demanded of a spare while its handle lives: the spare's first step may be the one that would remove it. With an unknown flag, that step is refused. A hook is not seen to act inside a compiled graph, or through a variable.

**Cost.** Each call of such a hook looks at its tensors, until it has changed one in that step.
