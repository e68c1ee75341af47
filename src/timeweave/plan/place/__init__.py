"""Choosing a job's hosts and their order, so that its lower bound is as low as possible."""
