"""When a step commits: each host's part, the root's, and the votes between them."""
