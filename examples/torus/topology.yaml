# An 8 x 8 torus with no switches, so every chunk is relayed by hosts.
hosts: x[0-7]y[0-7]
links:
  - {for: {x: 0-7, y: 0-7}, from: "x{x}y{y}", to: "x{(x + 1) % 8}y{y}", gbps: 100, latency_us: 1}
  - {for: {x: 0-7, y: 0-7}, from: "x{x}y{y}", to: "x{x}y{(y + 1) % 8}", gbps: 50, latency_us: 1}
