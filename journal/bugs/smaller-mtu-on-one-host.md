# One host with a smaller MTU failed every step

Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, one port had an MTU of 1,500 among 9,000. The first step failed after 25 s. So it did behind a tunnel that clamps TCP's segments.

**Cause.** Datagrams became shorter only after ICMP, which nobody sends for a frame that a card drops.

**Fix.** Padded scouts find the longest datagram that passes. See [the decision](../paths-that-drop-payloads.md). The first step now takes 1.5 s, and later ones their usual 0.5 s.

**Cost.** About a second for each peer behind such a path, once.

**Test.** `test_frames_are_cut_to_what_a_path_takes_though_nobody_says_so` in `tests/pump/test_narrow_paths.py`.
