# One table of suspect links, scouts, and dead switches

## The problem

Resends, copies to silent peers, pings and reports each counted their own losses and priced their own way round. None priced a link's rate, and each
learned one dead relay for each timeout. The coordinator convicted a dead switch's links one by one, and never found them all. So a step could crawl over a thin second network,
a way through many dead relays was found too late, a reform beside a dead spine left out healthy hosts, and steps after a switch's death took up to 4.4 times the bound.

All figures are simulated, and the simulator charges no processor time. `small-pods` has 48 hosts on three tiers and loses a core switch, a spine and a leaf.
`small-rails` has a flapping port, a slow port and a dead leaf. Each figure of those two is one run of 64 steps.

| Median and worst over the bound | Before | After |
|---|---|---|
| `small-pods`, no route known | 1.47, 4.42 | 1.24, 1.74 |
| `small-pods`, every route known | 1.16, 2.27 | 1.13, 1.84 |
| `small-rails`, every route known | 1.09, 1.59 | 1.10, 1.26 |

## The table

One count for each link, shared by all searches, would not do: a peer that is gone loses tries on every link, and that would drown the search for a peer that lives.
So frames' timeouts count for all peers, and lost copies and datagrams only for their own. Pings and reports to one host share theirs. A datagram's answer clears
nothing that frames have found, since some links lose only large packets.

The rate enters twice. Of equally suspect routes, those under an eighth of the widest are dropped before length counts. And if a search still ends on
such a path, it runs again with a price on thin links, which is less than a dead link's. The first alone would miss a fast way through a relay.

## Scouts

Datagrams name their whole way, so a host can address one to itself through others, and relays need nothing new.

| Case | Without | With |
|---|---|---|
| Two hosts of a torus with 17 of 36 frozen, and one winding way | The step fails | It finishes, on 8 seeds of 8 |
| A reform's 4 s to reach its anchor beside one dead spine of two: trials that leave a host out | 182 of 1,000 | 0 |
| The same, where switches ignore ports | 293 | 7, and 4 with two thirds of a volley sent by other addresses |

## The wrong guess

We took the slow steps after a switch's death for a fault of the estimates. Their largest cause was a second coordinator. A host whose reports hashed onto the dead switch
gave up after 1.5 s, and went to the next coordinator. That one saw a few hosts, gave them seven times their speed, rated whole bundles at 8%, and told the controllers.
Ways that worked were also dropped whenever the links that they *named* were found slow, though a hash chooses the links that they take.

Now a line sends a volley of scouts, only ports count against a hashed way, and a coordinator that hears only a minority of strays gives no pace and learns nothing.
These went in together with the rule for switches. Beside a dead core switch the mean of nine steps went from 1.36 to 1.24.

## A dead switch

| Rule | What happened |
|---|---|
| Two dead cables, and a round with no frame | At a step's end nothing crosses anything. One stuck connection condemned a leaf, then three spines, then a whole pod |
| Only rounds in which it was offered frames count, a bundle is one cable, and no death follows from another's | Chosen |
| Test only routes with one dead link | A route through a dead switch has two, so the switch never came back |
| Each link needs its own prompt echo before the controllers hear of its return | Steps stayed on the old plan for 5 s and more |
| Senders keep their strikes | Healthy links that had shared paths with the switch stayed shunned: the first step on the new plan took 1.16 to 1.23, and takes 1.04 with those strikes dropped |
| Connections through it are kept | They were still backing off when it returned, and a step took 1.25. They are now dialled afresh |

## Dialling idle lanes again, which lost

Where no route is known, each connection through a dead switch costs a frame a second of silence. So a sender dialled all of its idle lanes again once some fell silent.
Silence alone set that off on healthy links too, and steps went from 1.21 to 1.34. Set off by runs of lost reports, it gained nothing over six runs (a mean of 1.40 against 1.38),
and cost 5% beside a slow uplink. Commit c4c3fc8 has it.

## Smaller rules

| Seen | Rule | Gain by itself |
|---|---|---|
| Frames that a cut loses are missed at the links before it, which were rated at 82% | No link's rate falls while a trunk is being convicted | None named on 60 runs, where the tests had 2 in 20. On 40 of those seeds the old rules named none either |
| A probe left a queue of 0.3 s on a slow uplink at the step's end | It is drained from 70% of the step | Runs with a step over 1.1: 4 of 20, from 6. That may be chance |
| One direction of a healed cable stayed at 40% | If both directions have risen and one is whole, both are | That one case |
| A slow host's last frames all waited for one of its three ports | It gets spare paths | 1.41 to 1.55 on five seeds, from 1.41 to 1.67 on three |
| A link that healed between two steps was found only in the next | Echoes go on for a minute after the last step | Not measured |

## What was left

[The entry on parallel links](parallel-links.md) takes up several of these.

- Where no route is known, healthy steps take 1.2, and a dead spine is never named. A bundle's estimate rises 4% a round, so the steps after a switch's return take up to 1.74.
- The step in which a switch returns takes 1.35 to 1.5. We guessed that its plan forbade the switch's links, which was wrong: senders may use them. On rails the cause was long rounds.
- An uplink that falls to a quarter costs its first step 1.5 to 1.8.
- A flapping link has no rule of its own. Each time that it goes down, the frames across it wait for a timeout.
- Several tests of one seed sit near their limits, and a few more bytes in a datagram deal them all anew. On other seeds, a quarter of the runs of a slow uplink exceed the limit of 1.1,
  and 4 of 48 fail a step whose port healed during a restart. Both shares were the same before these changes.
