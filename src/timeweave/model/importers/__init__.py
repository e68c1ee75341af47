"""Topologies from the descriptions that clusters already have."""
