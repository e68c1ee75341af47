"""What PyTorch does for its own backends, done here for one that is written in Python."""
