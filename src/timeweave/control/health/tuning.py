"""The constants of the rules on sick hosts."""

# Diagnosis
TOLERANCE = 0.1  # of a job's time. Healthy hosts on busy cores differ by a few percent
MOVE_S = 1.5  # what a move costs a job with a small state; one that is measured may cost more
LASTED_S = 8.5  # three heartbeats, so that a brief fault heals where it is
RESERVE_S = 1.5  # of evidence beyond a move's cost, so that a healed host is cleared in 15 s
CURRENT_S = 7.0  # two heartbeats: a host that has cost nothing for so long is not moved
STALE_S = 30.0  # no step stands still for longer, so a group that is silent for so long has ended
HEAVY = 1.4  # times the median host's bytes. The others may then have no work to compare with
WORK_PER_BYTE = 2.0  # bytes understate a hot rank's work: cold ranks get fewer than they send
CONTENTION_RATIO = 2.0  # on one crowded core, agents wait 8 to 15 times as long as they work
LOSSY = 0.02  # of a host's packets, beyond a multiple of the usual share. Full queues drop fewer
LOSSY_RATIO = 2.0  # its peers lose what they send to it, beside what full queues drop
MOST_CROWDING = 4.0  # a host with more bytes fills queues, and may lose so many times `LOSSY`
STARVED, STARVED_BEATS = 0.5, 3  # of its time for which an agent stands still, and for how long
PEERS_S = 1.0  # for which one look at all of a launch's hosts serves

# Moves
ORDER_S = 120.0  # in which a job ends its step, or the order lapses
ASKED_S = 3600.0  # likewise if a person gave it. Hosts move one at a time, and may be many
MOVE_GAP_S = 10.0  # between two, in which the last one's effect shows
MOVES, MOVES_PER_S = 8, 3600.0  # at most, which costs a job about 0.5%
SAME_RANKS_MOVES = 2  # in that time, for one symptom: it may come and go with their work
FUTILE_S = 20.0  # after a move, within which a symptom that begins has come with the ranks
PASSED_ON_S = 8.0  # likewise on another host, with a role such as the coordinator's
UNSEEN_S = 45.0  # before a term began: an earlier leader would have judged an earlier move
WORSE = 0.25  # of the job's time, beyond what a futile move showed to be the ranks' own
REVIEW_S = 0.2  # between two looks at a launch's accounts
NAMED_HOSTS = MOVES  # that a move notes as slow too, so that it is not blamed for them
KEPT_MOVES = 64  # of a launch, or as many as it has made in the last hour
KEPT_S = 7 * 24 * 3600.0  # a host's faults, and the moves of a launch that has ended

# Faults
STREAK_S = 3600.0  # faults that are closer together make a rest grow
CRASH_S = 2.0  # what a death costs a job; a silence costs its limit
FIRST_REST = 0.25  # of a first silence's cost, and then doubled. A freeze often recurs at once
SICK_REST_S = 30.0  # doubled from the first time on. Nothing shows whether an idle host has healed
DOUBLINGS = 5  # at most, which gives a sick host 16 minutes
STEADY_S = 60.0  # the longest that a host which stays well waits to join its job again
UNSTEADY_S = 7.0  # between two heartbeats: one was missed
