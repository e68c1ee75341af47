"""What an agent keeps for `status`, `why`, `trace` and the search for sick hosts."""
