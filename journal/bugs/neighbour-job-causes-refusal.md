# A job was refused only because another existed

Found by a tester, a model that had written none of the code. It needed a neighbour's hosts as relays, and had no share of their links.

**Cause.** Its claim let any host relay, and took any path through switches for a route.

**Fix.** The claim knows `no_relay`, empty buffers and the offered routes. A solve that fails on its shares is tried on wider ones.

**Failed try.** Wider shares alone were not enough: once the relays fell silent the job was replanned for ever, since its claim needed none. Above 64
leaves, claims still take any path for a route.

**Test.** `test_a_job_that_needs_a_neighbours_hosts_as_relays_is_planned` in `tests/control/test_fitting.py`.
