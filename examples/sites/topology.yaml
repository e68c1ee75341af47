# Two buildings of four racks, whose switches hash. A fibre joins each spine to its twin.
routing: ecmp
defaults:
  hosts: {ranks: 8}
hosts:
  - "[east,west][0-3]s[0-3]"
switches:
  - "[east,west]leaf[0-3][a,b]"
  - "[east,west]spine[0-1]"
links:
  - {for: {r: 0-3}, from: "east{r}s[0-3]", to: "eastleaf{r}[a,b]", gbps: 100, latency_us: 2}
  - {for: {r: 0-3}, from: "west{r}s[0-3]", to: "westleaf{r}[a,b]", gbps: 100, latency_us: 2}
  - {from: "eastleaf[0-3][a,b]", to: "eastspine[0-1]", gbps: 100, latency_us: 3}
  - {from: "westleaf[0-3][a,b]", to: "westspine[0-1]", gbps: 100, latency_us: 3}
  - {for: {k: 0-1}, from: "eastspine{k}", to: "westspine{k}", gbps: 60, latency_us: 40}
