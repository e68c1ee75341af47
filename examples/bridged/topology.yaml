# 16 racks of 16 servers with 8 accelerators each. Every server has a port on each of its rack's
# two leaves, and every leaf has an uplink to each of four spines. The last four racks are older.
# Four servers of each old rack also have a cable to a server of a new rack.
defaults:
  hosts: {ranks: 8, rank_gbps: 3200}
hosts:
  - r[0-15]s[0-15]
switches:
  - spine[0-3]
  - leaf[0-15][a,b]
links:
  - {for: {r: 0-11}, from: "r{r}s[0-15]", to: "leaf{r}[a,b]", gbps: 100, latency_us: 2}
  - {for: {r: 12-15}, from: "r{r}s[0-15]", to: "leaf{r}[a,b]", gbps: 40, latency_us: 2}
  - {from: "leaf[0-11][a,b]", to: "spine[0-3]", gbps: 100, latency_us: 3}
  - {from: "leaf[12-15][a,b]", to: "spine[0-3]", gbps: 40, latency_us: 3}
  - {for: {r: 0-3, s: 0-3}, from: "r{r + 12}s{s}", to: "r{r}s{s}", gbps: 100, latency_us: 2}
