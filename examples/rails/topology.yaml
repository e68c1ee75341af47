# Two units of 12 servers. A server's k-th port goes to its unit's k-th rail, and switches hash.
routing: ecmp
defaults:
  hosts: {ranks: 8}
hosts:
  - u[0-1]s[0-11]
switches:
  - u[0-1]rail[0-3]
  - spine[0-3]
links:
  - {for: {u: 0-1}, from: "u{u}s[0-11]", to: "u{u}rail[0-3]", gbps: 25, latency_us: 2}
  - {from: "u[0-1]rail[0-3]", to: "spine[0-3]", gbps: 37.5, latency_us: 3}
