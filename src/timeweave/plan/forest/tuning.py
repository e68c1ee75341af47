"""The search's constants. journal/one-search.md says what they were measured on."""

# When it stops. Work is counted in units of about 30 ns, so that no clock decides the result.
GOAL = 1.0003  # of the bound, for the fullest link
LATE_GOAL = 1.016  # towards which the goal rises as the work is spent
SHALLOW_GOAL, DEAR_GOAL = 1.002, 1.01  # the second is for a wide call, or for running groups
SMALL_SENDS = 20_000  # a job that needs no more is searched in under a second
WORK_A_SEND, MOST_WORK = 1500, (60_000_000, 400_000_000)  # of a round; none goes beyond the last
HURRIED_WORK = 1_000_000  # which is done even after a deadline
ROUNDS, SHALLOW_WORK = 6, 0.25  # shallow trees get one round; with no guests, this part of the work
MENDING_WORK = 15_000_000  # about half a second of one core; a longer search follows if need be
STALLED = 0.999  # a round that does not end below this part of the best time is the last

# A link's price grows by e for each 1 / sharpness of the time. Soft prices spread the load in few
# passes, and sharp ones level the top.
PLANTING_SHARPNESS = 4.0, 64.0  # the second is for a wide all-to-all, whose strands are all tiny
FIRST_SHARPNESS, SHARPENING, MIXING_SHARPNESS = 16.0, 1.6, 64.0
SHARPENING_PARTS = 0.3, 0.42, 0.55  # of the work or the time, by which each of those stages ends
POLISHING = 64.0, 110.0, 200.0, 400.0
SETTLED = 0.12  # prices are sharpened after a pass that gains less than this over the sharpness
MIXING_PASSES = 12  # of each later round
LEVELLING = (16.0, 48.0), (16.0, 32.0, 64.0, 64.0)  # passes that spare no link; for agents' skews
HOT_EXPONENT = 4.0  # a link is left alone if its price is this many powers of e below the top's,
COOL, COOLING = 0.99, 0.03  # or if it is under this part of the bound, which each round lowers
CHANCES = 0.5, 5.0  # of a visit: where only peaks are left, and where everything is too full
TOO_FULL = 1.002  # of the bound: the usual fill from which the second holds
PLANTING_OFFERS = 2, 12  # of a few routes each; the second is for a small job
# Of a search through many relays, after a fruitless visit: where pairs need them; in a small job.
DETOUR_CHANCE, SMALL_DETOUR_CHANCE = 0.25, 0.02

# Lanes. Each round of a pass is some milliseconds of work, and a small part of any link's strands.
LANES, LANES_FROM_NODES = 8, (80_000, 8_000)  # the second is for deep trees, which grow far more
ROUND_WORK, PASS_ROUNDS = 100_000, (12, 200)

# Strands.
MOST_NODES = 6_000_000  # beyond them, no strand is halved. Each takes about 40 bytes
# A halving adds a part of the nodes, or else of twice the first ones, within these limits.
CHEAP_NODES = 60_000, 800_000
FIRST_PART = 1 / 6  # of a thin link, that a strand takes at first
SEATS = 2, 8  # for guests: half as many as a tree has members, within these limits
FIRST_SEATS = 2  # of a tree of any depth, which gets more as it needs them
PEAKS_GROWTH = 0.01  # of the nodes in each pass, while a few links stand out above soft prices
MOST_GRAINS = 4096
MERGED_FILL = 0.995  # of the time, up to which merging may fill a link; deep trees need the rest
PAIR_GRAINS, TREE_GRAINS, LEAST_GRAINS = 256, 1024, 4  # where pieces are restricted
SPREAD_ROUTES = 8  # on each port, at most, over which a call whose counts vary starts
MOST_TABLE_ENTRIES = 1 << 28  # beyond them, only some of the routes to each leaf are tried

# Trees. Each hop after the first loses a period, and adds its latency to the whole step.
FIRST_HOPS, REPEATS = 8, 2048  # each later round allows one more hop
LEAST_PIECE_BYTES, FINEST_PIECE_BYTES = 64, 16  # of a stream; the second is for tiny relay buffers
SLOW = 1.05  # of the bound; a host whose ports would need longer for direct trees gets a deputy
FLIGHT_PART = 0.001  # of the bound, by which a tree's latency may pass the planted trees' longest
EXCESS_PART = 0.25  # or this part of what the fullest link is over the bound,
FIRST_FLIGHT_PART = 0.005  # but in the first two rounds no more than this part of the bound
TIMING_ERROR = 1e-4  # of the time, to which the calls' paces are fitted to their flights
FILLING_LOSS = 0.003  # a call gets more repeats if its deepest tree loses more than this
EXPORT_LOSS = 0.01  # and fewer, at up to this loss, if its flat export would be too large

# Shallow trees. To agents, each piece of a sum is a frame and each relay a wait. A piece is what a
# host's ports send in the time of one message, within these limits.
SHALLOW_HOPS, SHALLOW_REPEATS, DEEPER_GAIN = 3, 128, 1.002
AGENTS_REPEATS, AGENTS_DEEPER_GAIN = 32, 1.15
GUESTS_HOPS, GUESTS_GAIN = 4, 1.03  # of a job's trees that have guests, and what those must gain
FRAMES_A_PERIOD = 8  # at least, that a host receives in an all-gather whose shards are few frames
CRAMPED_REPEATS = 256  # for sums that would otherwise overfill a relay
PIECE_BYTES = 16 << 10, 128 << 10
AGENTS_GRAINS = 2, 16  # of a shard that repeats: the least, and the most
# A link with so many times the usual latency joins two sites, and each loss on it costs agents a
# long round trip. So their shards cross it once, even for no gain.
FAR = 10
# Where counts vary, some host receives about so much more than planned in every step. The weakest
# hosts are then the slowest, so sums are kept away from them, if such a step gains this much.
POPULAR, WORTH_SPARING = 0.3, 1.03
# Where counts vary, a pair takes a longer route only if that is emptier by this part of the time.
# Every further switch is one more whose fault would have its group replanned.
LONGER_GAIN = 0.05
# Levelling the sum of all kinds of calls may make one kind alone slower by about this much.
KIND_SLACK, MOST_KINDS = 1.1, 6
WORTH_A_CHANGE = 1.01  # what a search must gain before running groups get other routes
ROOM_SLOWING = 1.2  # of a call whose sums overfill a relay, at each try

# Certificates. One is tried with a price of 1 on the links that cost over these parts of the usual
# price: pooled by leaf and sealed, or as they are. A later round also tries so many steps up to it.
SEALED_FROM, PRICED_FROM, PRICE_STEPS = (0.65, 0.85, 0.4, 0.15, 0.03), (0.5, 0.15), (2, 4, 16)
PRICE_MEMORY = 0.4  # the latest pass's part in the mean of the prices
FULL, NEARLY_FULL = 0.99, 0.9  # of the fullest link's time: for one link, and a tier's mean
DOUBTED = 1.015  # if soft prices settle this far above the bound, the bound may be at fault
LEAST_PROVED_AT_ONCE = 16  # calls, by one thread

# About what follows the search, to emit, verify and write. It matters only to a deadline.
CLOSING_S_PER_NODE, CLOSING_S_PER_CALL_LINK = 1.2e-6, 6e-8
CLOSING_PLANTINGS = 2.0  # or so many times what planting took, which follows a busy machine
# With many calls, it is timed on one in so many. The slack is for listing sends, and for what all
# cores share. It covers the steps that only the whole job has, such as adding up the shares.
REHEARSED_ONE_IN, REHEARSAL_SLACK = 32, (1.5, 2.3)
