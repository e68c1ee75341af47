# On a spare, a hook with a second mask replaced the first

A tester, which is a model, found it. The loop added one function with two masks in two steps. The spare kept only the second, with no error.

**Cause.** Hooks were told apart only by their numbers and strings.

**Fix.** A hook's other arguments are digested when it is added, so a later change to them does not matter. A spare takes the two for one only if it lacks a flag that guards the very call (the case `AddsTwoMasksBesideAFlag`).

**Cost.** That digest, for each hook that the loop adds to a module, an optimizer or a leaf.

**Test.** The case `AddsTwoMasks` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.
