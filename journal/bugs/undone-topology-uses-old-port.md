# Undoing a topology change ended a job

A tester, which is a model, found it. A member's agent had come back on another port under the change. After the undo, the step "got no data through".

**Cause.** Each fabric had its own copy of the addresses, and only the newest was renewed.

**Fix.** [An address belongs to a host,](../nets-and-addresses.md) and goes into every fabric in use. It costs nothing in a step.

**Test.** `test_a_new_address_goes_into_every_fabric_and_replaces_none`.
