"""Training jobs that lose a host: with a spare, and under torchft."""
