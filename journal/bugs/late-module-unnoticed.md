# A module or an optimizer that a late step made went unnoticed for minutes

The model that wrote the search listed it, and that `gc.freeze()` hid objects.

**Cause.** The search lists the whole heap, so it runs seldom. The collector does not list frozen objects.

**Fix.** During the loop, the `__init__` and `__setstate__` of modules, optimizers, schedulers and scalers note each new object. The search remains for objects that are made in other ways, and unfreezes first.
A deep copy of the model that never changes, such as a target network, was lost with its host too. Running one in a later step is refused.

**Not built.** PyTorch's global hooks miss a module that never runs. Freezing again after each search would keep that moment's garbage for good.

**Cost.** A program that froze its objects has slower full collections.

**Tests.** `test_a_module_that_a_late_step_makes_is_noticed_at_once` and those after it, in `tests/torch_backend/test_unnamed.py`.
