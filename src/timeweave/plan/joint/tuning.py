"""The joint planner's constants. journal/joint-paths.md says what they were measured on."""

MOST_WAYS = 300_000_000  # pairs of ports, over all pairs of hosts: some seconds for each pass
MOST_SLOTS = 10_000_000  # for routes, over all pairs: a quarter of a gigabyte
MOST_LEAVES = 8192  # a table has an entry for each two
MOST_PATHS = 2_200_000  # between switches; beyond them, each two switches get a sample of theirs

# So many pairs even each other out. They are laid at sharp prices, in a random order, each on the
# best of a few routes, and few passes follow.
MANY_PAIRS, SAMPLED_ROUTES, WIDE_SHARPNESS, WIDE_PASSES = 250_000, 12, 64.0, 6
NEIGHBOURS = 16  # pairs that stay together in that order

# A pair's bytes move between routes in equal grains. A shard is cut wherever any of its sends
# changes route, so the wider a group is, the fewer grains it gets.
GRAINS, LEAST_GRAINS, TREE_GRAINS = 256, 4, 1024  # the last is divided by the group's hosts
SLOTS = 10  # routes of one pair, at most
FIRST_SLOTS = 2  # at first, if its ports would then have no more routes than SPREAD_SLOTS
SPREAD_SLOTS = 8  # and at first where counts vary, on the same condition

SAMPLED_PATHS = 6  # between two switches, at each visit; the next visit sees others
NEW_ROUTE_GAIN = 0.8  # a pair takes one more route only if it costs less than this of its best
MOST_PASSES, PATIENCE = 80, 12  # in all; and with no gain, once prices are at their sharpest
HURRIED_VISITS = 30_000  # of pairs, which are made even after a deadline: about a tenth of a second
CLOSE = 1.002  # of the tightest cut's time, at which the flow is left alone
# The same where passes are dear: a pass over many pairs takes long, and each route that a running
# group changes is a connection to open. Such a flow also stops after a pass that gains so little.
NEAR, SLIGHT = 1.01, 0.004
HOT = 0.97  # of that time; a pair whose links are all emptier is not visited
# A link's price grows by e for each 1 / sharpness of the fullest link's time. Soft prices spread
# the load in few passes, and sharp ones level the top.
FIRST_SHARPNESS, SHARPENING, MOST_SHARPNESS = 8.0, 1.3, 400.0
SPREADING = 16.0, 32.0, 64.0, 64.0  # of the passes over only the calls whose counts vary

MOST_REPEATS = 128  # a tree loses one period for each hop after its first
SHARD_BYTES_A_REPEAT = 16 << 10  # so that the pieces of a shard's chunks are about a kilobyte
DEEPER_GAIN = 1.002  # what trees with more tiers of envoys must gain
# The same for agents, to whom each piece of a sum is a frame, and each relay a wait. A piece is
# what a host's ports send in the time of one message, within these limits.
AGENTS_REPEATS, AGENTS_DEEPER_GAIN = 32, 1.15
AGENTS_PIECE_BYTES = 16 << 10, 128 << 10
AGENTS_GRAINS = 2, 16  # of a shard that repeats: the least, and the most
# Of the slowest host's time. An all-gather and a reduce-scatter together cost a host with deputies
# at least half as much as one without, so faster hosts than this would gain nothing.
SLOW = 0.5
MOST_STAGES = 3  # of a tree whose hops are moved to relieve a cut
# Relief aims this part of the way from the lowest time that it could reach to the present one. Too
# low an aim spends the spare room on cuts that do not matter.
RELIEF_AIMS = 0.03, 0.15, 0.5
WORTH_RELIEF = 1.01  # of that lowest time; a second stage costs about as much
# Where counts vary, some host receives about so much more than planned in every step. The weakest
# hosts are then the slowest, so sums are kept away from them, if such a step gains this much.
POPULAR, WORTH_SPARING = 0.3, 1.03
# A link with so many times the usual latency joins two sites, and each loss on it costs agents a
# long round trip. So they get trees that leave under this share of its bytes, even for no gain.
FAR, FAR_SAVING = 10, 0.6
ROOM_SLOWING = 1.2  # of a call whose sums overfill a relay, at each try: 16 tries span a flow

# Refining: prices choose the trees and the relays too. journal/priced-trees.md has the trials.
REFINED = 1.008, 1.003  # of the bound: from where it starts, and where it stops
FEW_PAIRS, SMALL_REFINED = 5_000, (1.002, 1.001)  # the same, where it takes under a second
ROUNDS, REFINING_PASSES = 2, 100  # with relays; and of one round
MOST_WORK = 1_000_000_000  # in all, of about 20 ns each
# Prices are sharpened after a pass that gains less than this over the sharpness. At their sharpest,
# a round ends once five passes have gained so little.
SLOW_SHARPENING, STILL_FALLING, STALLED = 1.2, 0.05, 3e-4
HOT_EXPONENT = 4.0  # a link is left alone if its price is this many powers of e below the fullest's
STRANDS = 16  # of a shard
# Where every pair has a route, a tree's hops may take this part of the time, within these limits.
LATENCY_PART, GRAFTED_HOPS = 0.008, (3, 6)
GUESTS = 4, 8  # of a call: half as many as its own hosts, within these limits
GRAFT_GAIN, GRAFT_TRIES = 0.9, 2  # of a hop's price, that another must cost; and others tried
DETOUR_GAIN, RELAY_TOLL = 1.0, 0.02  # the same for a path, with this part added for each relay
DETOUR_ROUTES = 3  # a path has up to the links of so many routes, unless its pair needs more
MOST_RELAYING_LEAVES = 1100  # the paths between each two are listed
MOST_PATH_CELLS = 300_000_000  # for links, over all pairs' slots: 1.2 GB
SAMPLED_TRUNKS, SAMPLED_HOSTS, SEARCHED_NODES = 8, 2, 64  # from a switch; and in one search
SEARCH_WORK = 500_000  # of one pass, in links and paths that it looks at
IDLE_SEARCHES = 0.2  # of the pairs that need relays and carry nothing, in one pass
REPEATS_A_HOP, MOST_FLAT_SENDS = 1000, 1 << 25  # the second keeps a group's flat export possible

PRICE_MEMORY = 0.15  # the latest pass's part in the mean of the prices
FULL, NEARLY_FULL = 0.99, 0.9  # of the fullest link's time: for one link, and a tier's mean
# A certificate is tried with a price of 1 on the links that cost over these parts of the usual
# price, and then with so many steps up to that price.
PRICED_FROM, PRICE_STEPS = (0.3, 0.03), (2, 8, 64)
