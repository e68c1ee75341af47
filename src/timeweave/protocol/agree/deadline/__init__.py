"""When a step fails: the timers of members and of the root, and whom they blame."""
