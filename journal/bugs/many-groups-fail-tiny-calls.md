# Tiny calls in 800 groups failed, and a live rank was called frozen

A tester, which is a model, found it on four hosts with no fault.

**Cause.** Each call scanned all groups, each open call polled at its own pace, and the agent read every waiting call before it sent a heartbeat or asked its ranks for a sign of life.

**Fix and costs.** [A call's cost among many groups](../many-groups.md).

**Tests.** `tests/simulation/test_many_groups.py` and `tests/agent/test_turns.py`.
