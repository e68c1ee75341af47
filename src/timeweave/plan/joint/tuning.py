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
ROOM_SLOWING = 1.2  # of a call whose sums overfill a relay, at each try: 16 tries span a flow
