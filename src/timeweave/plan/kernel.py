from timeweave.kernel import kernel

__all__ = ["kernel"]
