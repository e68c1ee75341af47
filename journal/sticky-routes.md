# Keeping routes across a replan

Agents hold one TCP connection for each route, and an all-to-all on 256 hosts has about 65,000 routes. A replan that
changes most of them spends the next step on handshakes.

`python -m benchmarks.sticky_routes [--varying]` measures it: 256 hosts, a slowdown of 1,000, 1 MiB a rank, 0.1 ms a message.

| Change | Fresh plan: new routes | Ratio | From the old paths: new routes | Ratio |
|---|---|---|---|---|
| healthy, an old uplink falls to 25% | 13.6% | 1.0068 | 1.1% | 1.0061 |
| healthy, it is avoided | 14.9% | 1.0060 | 1.6% | 1.0049 |
| worn, 25% | 2.9% | 1.0055 | 1.3% | 1.0057 |
| worn, avoided | 4.5% | 1.0041 | 1.8% | 1.0054 |
| varying counts, healthy, 25% | 71% | 1.0049 | 1.9% | 1.0044 |
| varying counts, worn, avoided | 67% | 1.0039 | 2.7% | 1.0037 |
| bridged, a relay falls to 10% | 69% | 1.0230 | 1.2% | 1.0241 |
| worn, the real plan replaces the fallback | 91% | 1.0061 | 0.3% | 1.0046 |

Recoveries change 1.5% to 2.9%.

## The options

- **Plan afresh with the same random draws**, as before. I expected this to change nearly every route. It does so only with varying counts,
  with relays or after a fallback. Otherwise the draws are seeded by target, and most of them fall the same way.
- **Start from the old paths** (chosen). The static rounding already moves single pairs off full links, so it only needs another
  starting point, and a rule that bytes leave only a link that is overfull. Fresh draws from the new flow are the alternatives. If the result
  is more than 0.2% behind, fresh paths are rounded too and can win, so a bad start costs planning time and not step time.

Epochs are not kept: moving a send in time opens no connection.

## Varying counts

Evening out each host's own bytes moves pairs for tiny gains, so a new path gets a handicap. On the healthy cluster with an uplink at 25%, a handicap of
0.1, 0.5 and 2 changed 5.3%, 1.5% and 1.3% of the routes. Over 12 reshuffled steps, as a fluid, the worst step was 1.029, 1.043 and 1.064 times its
bound, against 1.026 for a fresh plan. The worn cluster showed no such trend, and 12 steps are few. It is 0.25, since evenness counts at every step and a
connection only once.

## Drift

I feared that splits and detours would pile up. After 30 replans in a row, each with two other links slowed, the ratio was 1.0047 against 1.0042
afresh, with the same number of sends. No replan changed more than 1.7% of the routes on 256 hosts, or 6.1% on 64 hosts with varying counts.
