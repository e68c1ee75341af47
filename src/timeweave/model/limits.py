"""The largest inputs that are accepted. Anything past these is refused before it is expanded."""

MAX_NODES = 32_768  # hosts and switches in a topology
MAX_HOSTS = 16_384
MAX_LINKS = 262_144  # entries of `links`
MAX_RANKS_PER_HOST = 4_096
MAX_MATRIX_RANKS = 16_384
MAX_NAME_LENGTH = 253
MIN_GBPS, MAX_GBPS = 1e-9, 1e9
MAX_LATENCY_US = 1e9
MAX_TOTAL_BYTES = 2**60  # all ranks' buffers together, so that no sum of bytes overflows
MAX_SENDS = 100_000_000  # also chunks, and links of all routes
MAX_GATHER_SENDS = 2**25  # of an all-gather or a reduce-scatter
MAX_TIME_PS = 2**62
MAX_TEXT_BYTES = 64 << 20  # a topology, workload or imported file
MAX_NODE_LIST_BYTES = 256 << 20  # Kubernetes describes a node with accelerators in some 45 KiB
MAX_MATRIX_TEXT_BYTES = 512 << 20
MAX_SCHEDULE_BYTES = 2 << 30
MAX_CALLS = 4_096  # groups of one workload
MAX_MIX_RANKS = 1 << 20  # of a job that has groups
MAX_REPEATS = 10**9  # of a period
MAX_TIMED_REPEATS = 2_000_000  # sends that repeats add to groups that take turns at their hosts
