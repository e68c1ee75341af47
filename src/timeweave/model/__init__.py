"""Topologies, workloads and schedules: plain data and their files."""
