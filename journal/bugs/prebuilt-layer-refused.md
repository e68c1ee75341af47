# A layer from before the loop was refused once the loop added and trained it

**Found by** a tester, which is a model, on real processes. With no fault, the loop raised an `InputError` that called the layer unnamed.

**Cause.** It stayed an unnamed module, whose parameters a load would not put back in place.

**Fix.** `client/torch/recruits.py` keeps the first values of unnamed modules' tensors. Once the model or an optimizer holds one of those, the module counts as given, on a spare too. A load of an earlier image gives it its first values.

**Limits.** One that gathered gradients in an earlier step, outside the state, is still refused. So is a sharded or lazy one. Two of one class with equal values cannot be told apart, and come back as copies.

**Cost.** One copy of each unnamed module's parameters and buffers, a teacher's too. While there is such a module, each save goes through the model's parameters once more.

**Tests.** `tests/torch_backend/test_recruits.py`.
