# The pace of a step that ends before advice

## The problem

A step of experts opened at its plan's pace: for even counts, and as if it were alone. That was 1.3 to 3.2 times too fast, and a step of 3 ms gets no advice.
All figures are simulated with datagrams, one seed, as all steps' time over their bounds, and then the worst step. The transport was being tuned meanwhile, so compare only within a table.

## The options

| Pace | `rails-3ms` | `dual-3ms` | `rails-10ms` | `pods-40ms` | Experts beside sums, 32 hosts |
|---|---|---|---|---|---|
| The plan's, and then fair speeds by advice | 1.46, 2.27 | 1.33, 2.38 | 1.11, 1.58 | 1.07, 1.40 | |
| And the go-ahead brings the real counts' | 1.38, 1.60 | 1.60, 1.93 | 1.13, 1.58 | 1.08, 1.24 | 1.56, 2.93 |
| And speeds that need no further advice | The same | 1.24, 1.92 | 1.07, 1.11 | 1.05, 1.27 | 2.04, 2.38 |
| **Those only for steps of under 1.7 rounds** | The same | 1.18, 1.72 | 1.09, 1.25 | 1.14, 1.68 | 1.24, 1.42 |

Between the first two rows, votes also began to go by several ways, which lowered the worst steps.

**Real counts.** Each host's call carries its part of each link's bytes. The root adds them up by bundle, and the go-ahead brings the busiest link's time. It costs no further flight.

**The other groups.** Fair speeds slow a long step while a short one runs, and the advice that would speed it up again comes 10 ms later. Its next step opened as slowly.
That made `dual-3ms` worse once the counts were right. So a short step gets one speed for its whole time, which leaves room for all that the others have left. Windows absorb the first excess.

A wrong guess was that this rule could serve all steps. Beside a hot port's standing queue, the sums' windows starved, and they ended up to four times late.
The transport has since let a starved flow put up with more queue. On two seeds the single rule then gave 1.21 and 1.26 for that mix and 1.04 for the pods,
and the chosen one 1.19 and 1.20, and 1.06 and 1.09.

With the finished transport, on two new seeds:

| | `rails-3ms` | `dual-3ms` | `rails-10ms` | `pods-40ms` | Experts beside sums |
|---|---|---|---|---|---|
| First step | 1.39; 1.32 | 1.22; 1.23 | 1.11; 1.08 | 1.14; 1.13 | 1.17; 1.15 |
| Summed | 1.50; 1.38 | 1.08; 1.11 | 1.07; 1.06 | 1.07; 1.08 | 1.17; 1.17 |
| Worst | 2.29; 1.54 | 1.31; 1.27 | 1.13; 1.08 | 1.29; 1.30 | 1.20; 1.19 |

A first step knows the other groups only on its own host, and only those that called before it.

## Not built

Sums are still placed for even counts. In a model, placing them for each step's counts was worth 0.09 of the bound. It needs other routes with the same order of addition, agreed before the sums leave.
Datagrams already choose among ports and uplinks, so what is left is the choice of the hosts that add.
