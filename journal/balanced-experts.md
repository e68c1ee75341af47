# Replicas of busy experts

**The problem.** With a skew of 0.9, the busiest of 16 ranks gets three to four times the mean, and every step waits for its port.

**The design.** A dispatch already takes any ids, so replicas need nothing of the agents or the planner. `balance_experts` gives spare slots to the experts with the most load
for each replica, and packs the slots onto ranks, busiest first. That is the idea of DeepSeek's EPLB, without its grouping by node. Replicas take tokens in turn, which needs no
exchange and is even to within one token from each rank.

Median milliseconds for a dispatch and combine, of four steps each, taken in turn. The links were slowed 4,000 times for one rack and 1,500 for four, and the cores were busy with other work.

| Case | In order | Rearranged, with no replica | One spare slot a rank |
|---|---|---|---|
| One rack, 64 experts, top 2: three seeds | 1,681, 1,774, 2,240 | 1,601, 1,617, 1,614 | 805, 798, 817 |
| One rack, 256 experts, top 8 | 3,362 | 3,103 | 2,057 |
| Four racks, 64 experts, top 2: three seeds | 1,711, 1,611, 1,592 | 1,685, 1,664, 1,681 | 1,602, 1,614, 1,624 |
| Four racks, 256 experts, top 8 | 3,370 | 3,166 | 3,166 |

Rearranging alone gains little, since one expert has nearly three ranks' share of the tokens.

**A wrong guess.** The first measurement used the four racks, and showed no gain at all. There the slow rack's uplinks are the limit, and its hosts must send their tokens out wherever the experts are.
Sending a token to a replica in its own rack could help there, but only for the replicated experts' share. It was not tried.

**Not built.** A new layout takes no account of the old one, so most experts can move. A job that rebalances often would want a layout that moves few.
