"""Calls in flight: their handles, the memory that they share, and the order in which they start."""
