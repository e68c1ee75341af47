"""Short steps that run and commit in C, with no Python in the agent.

Python runs each new *shape* of call itself, and notes the tables, the route and the messages that
it used. Between two steps it then *leases* the group to the C, for the versions that are active.
The C knows one path: every rank calls a known shape, the root gives any go-ahead, the result
becomes whole, and the step commits by rules 1 to 4 of `agree`. Hosts in C and hosts in Python take
part in the same step. The C makes up for a lost datagram, and for a frame that came before its
host's call.

Python *takes the group back* before it does anything else for the group: at any other message, any
timer, a damaged frame, or a step that lasts too long. It counts the steps that the C has finished,
and goes on with the open one from the point that it has reached. So nothing in Python changes
during a lease, and whatever allowed the lease holds until it ends.
"""
