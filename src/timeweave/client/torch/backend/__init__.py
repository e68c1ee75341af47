"""The process group: `process_group.py` takes PyTorch's calls, and `runner.py` runs them."""
