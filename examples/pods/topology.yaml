# Three tiers that hash: three pods of four racks. Each spine of a pod has two core switches.
routing: ecmp
defaults:
  hosts: {ranks: 8}
hosts:
  - p[0-2]r[0-3]s[0-3]
switches:
  - p[0-2]leaf[0-3][a,b]
  - p[0-2]spine[0-2]
  - core[0-2]x[0-1]
links:
  - {for: {p: 0-2, r: 0-3}, from: "p{p}r{r}s[0-3]", to: "p{p}leaf{r}[a,b]", gbps: 100, latency_us: 2}
  - {for: {p: 0-2}, from: "p{p}leaf[0-3][a,b]", to: "p{p}spine[0-2]", gbps: 33, latency_us: 3}
  - {for: {k: 0-2}, from: "p[0-2]spine{k}", to: "core{k}x[0-1]", gbps: 40, latency_us: 5}
