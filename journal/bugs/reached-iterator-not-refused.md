# Some iterators were neither put back nor refused

A tester, which is a model, found it. A spare began such an iterator again, with no error.

**Cause.** None was looked for in an unnamed module or a hook's object, and a `DataLoader`'s did not count as one.

**Fix.** Those that followed code names are watched, and a `DataLoader`'s is refused once it has moved.

**Limits.** An iterator that the loop makes, or that has persistent workers, is not watched, since it may be made anew when restored.

**Test.** `test_an_iterator_is_refused_wherever_a_pass_advances_it`, in `tests/torch_backend/test_reached.py`.
