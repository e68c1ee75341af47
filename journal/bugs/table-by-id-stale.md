# A table by `id(parameter)` kept its first values on a spare

A tester, which is a model, found it. The weights were wrong, with no error.

**Cause.** The spare was given the lost process's ids.

**Fix.** A number that is the `id` of a given object is saved as that object's path.

**Limits.** The same goes for a given tensor's `data_ptr()` (the case `in_a_table_by_address`). It does not cover the `id` of an object that the loop made.

**Test.** `HasLibraryHelpersAndTablesById`, in `tests/torch_backend/`.
