# A module's `array.array` or `ContextVar` was not put back

**Open.** The change that this describes [was undone](filling-in-place-broke-ordinary-loops.md).

**Found by** a model, as it worked on [weak tables](weak-table-not-put-back.md). A repeated step counted twice, with no error.

**Cause.** Their values are in no attribute.

**The try.** Both are read and written in place. A large array that only a hook names is watched, as one of numpy's is.

**Limits.** Only the token of its first assignment can unset a `ContextVar`. So a return to before then is refused if a module holds it and it has no default. One that only a hook names stays set, since a logger's is set before each use, and a refusal would end those jobs.
