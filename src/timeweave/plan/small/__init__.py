"""Planning in continuous time, for messages so small that latency or the cost of a send rules."""
