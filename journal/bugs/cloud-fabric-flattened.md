# `import` turned a cloud's two-tier fabric into one switch

A tester, a model, found it with nodes that had a zone and Oracle's own labels. `import` exited with 0, and the plan's bound was that of a fabric with no uplinks.

**Cause.** With no known family of labels, the zone was taken for the switch.

| Option | Verdict |
|---|---|
| Add Oracle's, CoreWeave's and Nebius's labels | Done, but the next cloud would fail in the same way |
| Infer the tiers from any labels that nest | Not built. Node pools, kernels and instance types nest too, so it would be a guess |
| Never take a zone for a switch | Not built. It would refuse clusters whose file says nothing finer |
| **Name every unused label that divides the nodes, and require `--labels` if only zones are known** | Chosen |

A label is left out of that list if it has one value, a value for each node, or the same groups as a tier that was used.

**Tests.** `test_a_zone_is_not_taken_for_a_switch_if_unknown_labels_divide_it` and its neighbours in `tests/model/test_import_guesses.py`.
