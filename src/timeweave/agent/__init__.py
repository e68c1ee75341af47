"""The agent: the protocol on real sockets and shared memory, one process a host."""
