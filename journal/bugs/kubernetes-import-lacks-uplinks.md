# The manual's `import` for Kubernetes failed for nodes in two zones

**Found by.** A model tester.

**How it showed.** The line failed as printed, with an error that gave the remedy.

**Cause.** It lacked `--uplink-gbps`, which any cluster of several zones or racks needs.

**Fix.** The line has the option.

**Test.** `test_the_manuals_import_for_kubernetes_takes_nodes_in_several_zones`.
