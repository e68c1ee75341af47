# Four racks of four servers. The last rack is older, and one of its uplinks is degraded.
defaults:
  hosts: {ranks: 8, rank_gbps: 3200}
hosts:
  - r[0-3]s[0-3]
switches:
  - spine[0-1]
  - leaf[0-3][a,b]
links:
  - {for: {r: 0-2}, from: "r{r}s[0-3]", to: "leaf{r}[a,b]", gbps: 100, latency_us: 2}
  - {from: "r3s[0-3]", to: "leaf3[a,b]", gbps: 40, latency_us: 2}
  - {from: "leaf[0-2][a,b]", to: "spine[0-1]", gbps: 50, latency_us: 3}
  - {from: "leaf3[a,b]", to: "spine[0-1]", gbps: 20, latency_us: 3}
overrides:
  - {from: leaf3b, to: spine1, gbps: 5}
