"""How a call becomes steps: `calls.py` starts an operation, which applies a program."""
