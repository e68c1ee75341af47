# An agent that restarts while its root is cut off is called dead

Models saw it, and it was repeated on four real agents. The root was cut off for 17 or 18.5 s, and an agent was asked to stop 0.7 s into that. Three ranks' errors began by calling it dead, and named the root only in a quotation. With the restart 8 or 14 s into the cut, nothing failed.

**Cause.** A stopping agent waits 16 s for its root, and then goes with no verdict. The others find it gone. Their clients [learn of the restart](blip-and-root-restart.md), but keep their agent's words if the group cannot resume.

**Fix.** Open. New words alone would not do: by reading, the stopping agent's own ranks call their host dead in their errors' fields too.

**Test.** `test_an_agent_that_stopped_in_order_is_not_called_dead`, which is expected to fail. Its agent is scripted.
