# Another module's layer hid a layer that a repeat had lost

**Found by** a tester, which is a model, on real processes. A slice of a `Sequential` in the loss made the repeat pass its check, and the survivor trained without the layer.

**Cause.** Layers that a try adds and removes again were counted by their bare names.

**Fix.** They are counted by their owner too, if that is from before the loop.

**Test.** `test_another_modules_layer_does_not_stand_for_a_lost_one_of_its_name` in `tests/torch_backend/test_ordinary_loops.py`.
