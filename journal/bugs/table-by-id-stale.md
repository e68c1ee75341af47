# A table by `id(parameter)` kept its first values on a spare

A tester, which is a model, found it. The weights were wrong, with no error.

**Cause.** The spare was given the lost process's ids.

**Fix.** A number that is the `id` of a given object is saved as that object's path.

**Limits.** That does not cover a `data_ptr()`, or the `id` of an object that the loop made.

**Test.** `HasLibraryHelpersAndTablesById`, in `tests/torch_backend/`.
