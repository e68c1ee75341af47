"""The caller's arrays, the memory that is shared with the agent, and copies between them."""
