# Four racks of 16 servers, with four times as much bandwidth to the servers as to the spines.
defaults:
  hosts: {ranks: 8}
hosts:
  - r[0-3]s[0-15]
switches:
  - spine[0-3]
  - leaf[0-3][a,b]
links:
  - {for: {r: 0-2}, from: "r{r}s[0-15]", to: "leaf{r}[a,b]", gbps: 100, latency_us: 2}
  - {from: "r3s[0-15]", to: "leaf3[a,b]", gbps: 40, latency_us: 2}
  - {from: "leaf[0-2][a,b]", to: "spine[0-3]", gbps: 100, latency_us: 3}
  - {from: "leaf3[a,b]", to: "spine[0-3]", gbps: 40, latency_us: 3}
