"""A group's connection to its agent: joining, open calls, their deadline and their end."""
