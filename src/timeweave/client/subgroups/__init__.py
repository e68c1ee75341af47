"""What a group and its subgroups know of each other, in one process."""
