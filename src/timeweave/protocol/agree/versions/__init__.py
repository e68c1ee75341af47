"""Which schedule runs each kind of call, and which schedules a host keeps ready."""
