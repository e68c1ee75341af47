# A relay kept its frames' pieces too long for the path

Found by a tester, a model that had written none of the code.

**How it showed.** With an MTU below the cluster's, and hosts that drop IP fragments, no step got through a relay.

**Cause.** A message's pieces had their size for good. Python sends a host's own frames again as new messages, but nobody did that for a relayed one.

**Fix.** Any message whose pieces are longer than its channel now allows is cut anew. See [the decision](../paths-that-drop-payloads.md).

**Cost.** What had arrived of it is sent again.

**Test.** `test_a_relay_cuts_its_frames_anew_when_it_is_told_of_a_smaller_mtu` in `tests/pump/test_narrow_paths.py`.
