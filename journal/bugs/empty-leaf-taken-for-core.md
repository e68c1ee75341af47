# `import` took an empty leaf for a core, with no note

A lead from a tester, a model that had written none of the code. Where all switches' names differed only in digits, such a leaf got its parents' uplink rate.

**Cause.** It is cabled just as a core above one pod is, so only its name could tell.

**Fix.** The guess stays, since the file cannot settle it, and a note now names each such switch. No path between hosts needs it, and `--without` drops it.

**Test.** `test_a_switch_that_could_be_a_core_or_an_empty_leaf_is_named`.
