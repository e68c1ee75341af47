# Helpers of PyTorch's own classes were neither put back nor refused

A tester, which is a model, found it. A `SobolEngine` and a distribution gave wrong weights, and a `PeriodicModelAverager` left the ranks making different calls. A helper's iterator and an attribute of a list's subclass gave wrong weights too.

**Cause.** Objects of libraries were taken for constants, and only a container's items were read.

**Fix.** The walk goes into the objects of PyTorch's packages that hold plain values, and into a container's attributes. An iterator in a container or in the program's own helper is refused once it has moved.

**Cost.** A generator is refused at the start, even if no step uses it, since it does not show whether it has moved.

**Test.** `HasLibraryHelpersAndTablesById`, in `tests/torch_backend/`.
