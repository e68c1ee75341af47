# A load parted an object's members from their other names

**Found by** a tester, which is a model, on real processes. The loop gave an older object to a module or to a hook's variable. After one kill the weights were wrong, with no error.

**Cause.** [Filling it again in place](layer-parted-from-alias.md) replaced its dicts and tensors with copies.

**Fix.** That is undone. The state gets a copy, and the original is left alone.

**A failed try.** Filling only new layers and hooks' own objects left the same bug in those: see `test_the_object_of_a_later_hook_keeps_what_it_shares`.

**Cost.** That bug and [another](later-hook-reads-a-copy.md) are open again.

**Test.** `test_an_object_that_the_loop_gives_to_a_module_keeps_what_it_shares` in `tests/torch_backend/test_bystanders.py`.
