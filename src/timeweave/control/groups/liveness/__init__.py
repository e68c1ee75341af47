"""Which ranks and agents are alive, and which are known to have died."""
