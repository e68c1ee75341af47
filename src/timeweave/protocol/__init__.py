"""What agents do, with no I/O: the same code runs on sockets and on a simulated network."""
