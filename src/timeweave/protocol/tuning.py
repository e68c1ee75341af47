"""The constants of the data path and its closed loop. None of them bears on a right answer.

Deadlines that keep the promises are in agree/limits.py.
"""

from timeweave.pump.library import Policy

GOLDEN = 0.6180339887498949  # its multiples, modulo 1, are as evenly spread as any can be

# Frames
FRAME_S = 0.002  # a frame's time on a slow link: a queue of a few is still a short delay
MIN_FRAME_BYTES = 32 << 10  # below this, headers and wake-ups cost more than short queues gain
LONGEST_FRAME_S = 1.0  # on the slowest link, all the same: heartbeats wait behind several frames
SHARED_FRAME_BYTES = 64 << 10  # the same, where a fast link has many senders
QUEUE_BYTES = 512 << 10  # what all senders' windows may add to a link: half of a usual queue
QUEUE_S = 0.25  # the same on a very slow link, whose heartbeats wait in that queue too
BURST_BYTES = 60 << 10  # of payload that leave as datagrams in one system call, at any MTU
MAX_FRAME_BYTES = QUEUE_BYTES
TREE_FANOUT = 16  # children in a wide group's tree: three levels reach 4,096 hosts
BRIEF_BYTES = 256 << 10  # a step with no more than this on any link needs no pace
SHORT_FRAME_BYTES = 256 << 10  # where a whole step is within JITTER_S, so all is in flight at once
SHORT_INCAST = 4  # times what it sends, that a host may receive in a step that runs in C
SAMPLED_STEPS = 8  # of so many such steps, one is acknowledged at once, to show the links' delays
WIDE_BYTES = 4 << 20  # a host's part of a step, from which more threads repay their wake-ups
THREAD_BYTES_PER_S = 1e9  # a faster host gains from more threads, and a faster path from stripes
JITTER_S = 0.001  # how late a busy machine runs a thread; shorter delays say nothing of a link
STALL_S = 0.03  # and how long it can hold one up; a queue that is gone by then says nothing either

# The one choice. A link is *shallow* if its queue fills sooner than the coordinator can act, and
# otherwise *deep*. Where the busiest link is shallow, senders steer by themselves between rounds.
SHALLOW_S = 0.015  # a full queue's time: a round and a half
REFLEX_TURNS = 16  # a sender with fewer frames a step on a link learns too little of it to steer

# The pace
ACKNOWLEDGEMENTS = 0.005  # the share of a link that they take from the frames that go its way
HEADROOM = 0.018  # left free on a shallow link that one frame from each sender would overfill
LEAD_FRAMES = 6  # that leave at once for each link, to keep it busy between frames
LEAD_SPENT = 0.25  # of that, which a step above its planned speed gives back while it awaits advice
LAGGARDS = 0.05  # of a group's hosts, that must catch up with its common time; the others wait
# A wrong estimate must not fail a step, so no pace is slower than both. Windows still guard links.
LONGEST_PACE_S, LONGEST_PACE_RATIO = 10.0, 10
LONGEST_GAP_S = (
    20.0  # between a step's frames, for a ceiling's sake; the root may not know its rivals
)
MOST_PAID_AHEAD = 0.1  # of a timetable, by a step that shares a link with `max_gbps`
LONGEST_DEBT_S = 2.0  # for which earlier steps may hold a step back on a link with `max_gbps`

# A sender's reflexes, which are rules of pump/native/paths.c
POLICY = Policy(
    short_queue_bytes=384 << 10,  # keeps a link busy, and leaves room for frames that bunch
    full_queue_bytes=1 << 20,  # a usual switch's
    window_trips=1.1,  # measured round trips of its share that a host may have in flight
    window_noises=4,  # on a shared link, that trip is at most the least, so many times the noise,
    elsewhere_bytes=64 << 10,  # and this much queue at other links; more would overfill it
    late_s=JITTER_S,  # added to the trip while nothing is lost, so that a late thread can catch up
    queue_growth=0.25,  # seconds a second; more lets one frame slow links that it only passed
    most_noise_s=0.003,  # longer delays are queues, even if every path has them
    noise_margin=1.3,  # times the hosts' own delay, which is no queue
    lossy_s=0.1,  # after a loss, for which delays are taken for queues
    rise=0.1,  # of a share, with each prompt frame: it makes senders' paces converge
    leap=0.4,  # of the pace, if the queue is empty: it fills a link that others have left
    fall=0.2,  # of the pace, for a queue of twice the short one
    most_fall=0.5,  # a frame that TCP had to repeat is later than any queue could make it
    least_pace=0.6,  # any lower, and hosts with two full links on a path starve, and end last
    trusted_pace=0.7,  # above it frames on time need no turn, so that chance disturbs no plan
    most_pace=64,
    grain_s=100e-6,  # a turn this near has begun, so that frames leave some together
    backed_up_trips=1.5,  # a connection that is so far behind gets no more frames
    prod_trips=2,
    prod_until_s=0.3,  # by then TCP's own timer has gone off
    patience_trips=10,  # TCP repairs most losses in fewer
    most_retry_s=1.0,  # for a path that has stalled
)
MOST_TURN = 0.15  # of a step, which ends that much later if its last frames must wait

# Dealing frames to paths. A link's *use* is its load over its allowance.
ROOMY, TIGHT = 0.5, 0.9  # uses: emptier links are all alike, and fuller ones bind the step
DEAL_GAIN = 0.8  # of a difference in use that one deal puts right; loads lag, so 1 rings
DEAL_BAND = 0.01  # smaller differences are noise
CHANCE = 0.7  # and so are those within this many times the error that deals leave
DEAL_ROUNDS = 2  # until a deal shows in the loads; a link that has slowed sets no pace before
DEAL_RETURN = 0.1  # of the way back to the plan, in each deal, for a pair with no full link
DEAL_WISH = 4  # times that, towards a link that asks for more frames
LEAST_WEIGHT = 0.01  # of a path that works, so that it can soon regain its share
UNEVEN_DRAIN = 0.15  # one link's beyond the others', from which frames leave a plan that fits
SLOW = 0.7  # a link with less of its planned rate is worth a way round through relays

# Sharing links among steps
RIVALS_S = 0.0005  # the least between two divisions by a host, each of which costs a tenth of it
OPENING = 0.15  # of a step: by then the others that began with it have been heard
PEERS = 3  # a job's steps end together if its longest takes no more than so many times each
LEAST_LEFT = 0.01  # of a step, which is taken to remain, so that none is left without a part
# A step's last frames go first, since it ends sooner and the others then have the links sooner.
CLOSING, CLOSING_ROUNDS, CLOSING_WEIGHT = 0.85, 6, 3

# Priorities within a job
# A step stands still for no longer than the first, and then keeps a pace that would end it in the
# longer of the other two. Both steps of a short call then take 22 s at most, of the client's 30.
CREDIT_S, OWED_S, OWED_RATIO = 2.0, 6.0, 6
# They shrink to end a call within the first share of its timeout. It stands for the second of that.
ALLOWED_SHARE, CREDIT_SHARE = 0.75, 0.2
HALT_BELOW = 0.1  # of its speed: a step that is left less stops, and keeps even its overdue frames
OVERTIME_LOOKS = 4  # in a round trip, at a higher step whose last frames await their answers
HIGH_LEAD = 0.4  # of the usual, above priority 0: the advice that stops others waits behind a lead
OUTRANKED_S = 30.0  # after a higher step, for which the next is expected
OUTRANKED_PACE, OUTRANKED_WINDOWS = 0.96, 0.25  # of the usual meanwhile, so that it finds no queue

# Rounds
MIN_ROUND_S = 0.01  # Python's timers and threads are late by a tenth of this
LONGEST_ROUND_S = 1.0  # well within SILENT_S, after which a host gives its coordinator up
REPORTS_PER_S = 1800  # a tenth of the coordinator's processor
MOST_REPORTS_PER_S, STEP_ROUNDS = 6000, 10  # where a step would otherwise have fewer rounds
REPORTS_ROOM = 0.25  # of what steps leave free of the coordinator's ports
LEAST_ROOM, LEAST_SHARED_ROOM = 0.05, 0.2  # that is taken to be; shares soon go out of date
ROUND_FRAMES = 4  # on the fastest full link; a shorter round sees nothing new
LATE_ROUNDS = 0.3  # that the coordinator waits for the last reports
QUIET_ROUNDS = 3  # a host that has not reported for so many gets no advice
REPORT_WAITS = 2  # and for so many times the longest wait of a report
QUORUM = 0.9  # of a group's hosts, that must have told their loads before it gets a speed
SPLIT = 0.8  # and that must go on telling, for its links to be measured
# Where switches hash, a *quiet* round follows one that changed nothing. Trouble cuts it short.
QUIET_TIMES = 6  # as long as a usual round, at most
QUIET_SPEED = 0.03  # a step's speed wavers by less while its queues are steady
ALARM_TRIPS = 1.3  # trouble is a frame that takes so many times the longest recent trip,
ALARM_ROUNDS = 0.5  # and this much of a usual round, by which a full link's queue may grow
MOST_COUNTS = 128  # links in one report

# Blame
BUSY_FRAMES = 4  # a frame that waited for so many others is late
LATEST = 3  # times that; a later frame counts no more, since TCP may have repeated it
ROOM_DOUBT = 2  # prompt frames count so much more for a link that should be empty
SAME_CABLE = 4  # times as likely to be slow, if its other direction is
RECENT = 0.8  # of a link's count of frames, with each round
SURE, MOST_BLAME = 6, 12  # in late frames; the second is how many prompt ones clear a link

# Rates
WINDOW_ROUNDS = 48  # enough frames to tell 5% on the slowest fabrics
BLUR_FRAMES = 7  # twice the error that queues further on put in one frame's time
BLUR_ROUNDS = 0.2  # and the same for not knowing when within a round its bytes left
MANY_PORTS, PAUSE_S = 256, 0.5  # among so many links to hosts, some host is often paused so long
BUSY_ROUNDS = 3  # in a row, before an estimate may fall
SLUMP_LINKS, SLUMP_FALL, SLUMP_WINDOW_ROUNDS = 20, 0.6, 4  # so many, to below that, so quickly
SLUMP_ROUNDS, SLUMP_S = 25, 4.0  # for the shorter of which nothing is then learned
SLUMP_GAP_S = 30.0  # within which a second slump is believed
PRECISE = 0.7  # times the hosts' noise: from this extra time for a frame, delays can measure a link
SOONER = 0.3  # of a frame's time at a slow link, by which frames must beat its estimate
SOONER_IF_FULL = 0.7  # short frames and bursts beat it by up to half, and a wrong rise costs time
REFINING = 0.4  # of the blur, for an estimate that has fallen before
DEEP_MARGIN = 2  # times it, for a deep link at the file's rate, whose queue can wait for proof
EXACT = 0.12  # a slow link's estimate follows any window of busy rounds with less error than this
EXACT_FRAMES = 1.5  # of its own, by which each frame's time may then be out
MOST_DOUBT = 0.25  # and the most of its bytes that may have gone uncounted
FALL_AGAIN = 0.75  # of its estimate: a shorter window counts only if it shows less
PLAIN_MARGIN = 1.2  # since acknowledgements come in bunches, and raise a plain count
LOST_REPORTS = 4  # times their share of all hosts: what missing hosts may have sent across one link
STANDING = 0.5  # of a late frame's wait: what every frame waits at a deep link that is never idle
LEAST_CHANGE = 0.04  # of a rate; senders that steer by themselves waste nearly that much
HELD_BACK = 0.8  # of its pace: a shallow port that is idle at times may get no more from senders
UNPACED = 0.4  # a link that no pace fills is blamed only for less than this share of its rate
LEAST_FACTOR, MOST_FACTOR = 1e-3, 64.0  # of the file's rate
QUICK_SHARE, QUICK_FRAMES = 1 / 8, 3  # so many frames in this share of a slow link's time clear it
QUICK_FRAMES_SHALLOW = 5  # where that time is near the hosts' noise
HEALED = 0.5  # of its rate: a slow link whose frames show so much is given it all, as no more shows
HEALING_S = 1.0  # and so is one that they raise twice within this
TRUSTED_ROUNDS = (
    16  # at its whole rate, in which hosts have seen how quick a frame across it can be
)
RELAPSE_S, MOST_TRUSTED_ROUNDS = 5.0, 1024  # four times as many, if it is found slow again so soon
LATE_FRAMES, LATE_STEPS = 12, 6  # in a row, which show a slow link to steps too short to fill it
LATE_S = 0.7  # such a run needs no more steps: reports that wait in its queue spoil every window
SURGE_BYTES = QUEUE_BYTES // 2  # beyond a link's rate; as much again goes before counts begin
READMITTED = 1 / 8  # of its rate, for a port that was silent and then answers late
SWITCH_CABLES = 2  # dead ones, from which a switch may be dead itself: one is only a cut
SWITCH_ROUNDS = 2  # if it was offered frames in so many and passed none; a step's first has none

# Rating links by a sample of datagrams. A *wait* is a queue, over the one that windows aim for.
MOST_UNITS = 1 << 15  # in one round's reports together
ENOUGH_UNITS, FEWEST_UNITS = 256, 32  # from each host; the second once a sample is old
SAMPLE_S, LONGEST_SAMPLE_S = 0.15, 1.0  # the least that it spans, and the usual most
MOST_WAIT = 8  # a few units that a stall held up must not outweigh the rest
LONG_WAIT = 0.4  # on average; chance alone makes shorter ones at a link that has room
USUAL_USE = 0.8  # of its rate, that a link with a queue carries: steps begin and end, windows swing
SLOW_USE, SLOW_BURSTS = 0.65, 0.25  # of that, which a sound link passes; the second under a tree
AGREEING_SAMPLES = 3  # in a row, which outlast a step's first burst and a busy host's stalls
SURE_UNITS, SURE_DEVIATIONS = 10, 3  # fewer can be chance
TIED_GAIN = 0.01  # links that explain the same units are all named
LOSSY, HEAVY_LOSS = 0.002, 0.1  # of a link's bytes; with the second it is as good as slow
ODD_LOSSES, LOSS_MEMORY = 4, 0.8  # times its parallels'; and what is kept of them with each sample
OWN_LOSSES = 0.6  # of all in the fabric, to name a lossy cable; half as many keep it named
RERATED = 0.35  # of a rating; samples differ by less, and each change may cost a solve
TRACED_UNITS = 12  # of each kind, in one report
UNTRACED_UNITS, TRACE_PATIENCE_S = 2, 3.0  # that wait for their traces at one host, and how long
TRACED_EACH = 32  # for each link of a bundle, which tell a quarter of a share from a whole one
HASTE = 1.06  # of the file's rates, for a lone job: windows soon mend too fast a pace, never a slow
DIVIDED = 0.92  # of them, among jobs or priorities: only a pace that all can keep divides a link
SPEEDUP = 1.15  # of all rates, with each sample in which the fullest link has no queue
STEADY_ROUNDS = 1.7  # a shorter step cannot wait for advice to speed it up when another has ended
DOUBT_S = 10.0  # for which a bundle's units are traced, after it has lost or held up some

# Flapping cables
FLAP_S = 5.0  # a longer life between two deaths gains more than a death costs
FLAP_LIVES, LEAST_STEADY_S = 2, 2.0  # it must then work for so many such lives, and for so long
MISSED_ECHOES = 3  # in a row, which show a break; a full queue loses fewer

# Draining
KEPT_QUEUES = 2  # times a late frame's wait; chance alone makes queues of that
DRAIN_ROUNDS = 2  # a longer queue is drained over so many
SHALLOW_DRAIN = 0.6  # the part of a drain that hosts' backlogs fill; a deep queue fills it all
SLOW_SPARE = 0.05  # of a deep link that is far slower than the others, which is left unused
DEEP_EXCESS = 0.015  # and of any other, which is offered on top, to make up for any idle moment
ENDING_FRAMES = 3  # of a minor link's: it is to be empty so long before a step ends
JAMMED = 0.25  # of its rate, for a link that has just fallen silent or far behind its parallels
MOST_DRAIN = 0.9
LONG_DRAIN = 0.25  # a link whose queue needs this much is full, whatever its estimate says

# Probes: the shares of a rate that are offered on top of it
FIRST_PROBE, FIRST_PROBE_ABOVE = 0.12, 0.07  # below the file's rate, and from there up
PROBE_GROWTH, MOST_PROBE = 3, 2
PASS_FRAMES, FAIL_FRAMES = 6, 2  # so many extra frames must have made a queue of less than so many
IDLE_FRAMES, IDLE_FRAMES_SHALLOW = 1.5, 0.25  # a full link has a longer queue, so probe again soon
PROBE_ROUNDS = 4  # between probes, while the estimate moves or is below the file's
MINOR = 0.3  # of its parallels' rates together: a slower link is not worth a wait
MINOR_EXCESS = 1.5  # times its rate, that a pace may put on such a link
HINT = 0.5  # of a frame's time: if frames wait less at such a link, it may have healed
LOW_DRIFT = 0.05  # of a frame's time a round, by which the least wait is forgotten
PROBE_ENDING_FRAMES = 20  # before a step's end: a minor link's probe would then leave a queue
PROBE_GAP_S = 120.0  # and otherwise, since a probe that fails drops packets

# Telling the controllers
LASTING_CHANGE = 0.06  # of a rate; dealing copes well with a smaller one
LASTING_S, LASTING_FRAMES = 0.2, 200  # it must have held for both
TOLD_ALONG = 0.3  # of that time, for a change to be told along with another
DEAD_S = 0.5  # but a dead link for no longer than this
LONGEST_QUEUE_S = 12.0  # for so long, the silence of a link that was slow may be its queue

# Bonds. The weights of a path's twins follow the rules of pump/native/twins.c
TWINS = 4  # connections of a path; on two cables, more learn slowly and end no better
MANY_TWINS = 8  # on more cables
CAPPED_FLOWS = 24  # of a host, where each is capped: clouds allow one 5 or 10% of a port
CAPPED_SHARE = 0.7  # of its rate: if most ports on a host's paths get less, a cap is suspected
MOST_TWINNED = 64  # paths of one host: so many can even out all the others
BOND_QUEUES = 1.5  # times the usual queue, since a bond's cables never fill alike
FLOOR_ROUNDS, FLOOR_QUEUES = 4, 2  # over which a plain count of what crossed is averaged
BOND_MARGIN = 0.5  # times the blur, for a first fall: its floor already guards a bond
BOND_RISE = 0.04  # in a round, of a slow bond that has no queue; 0.1 overshoots

# A callback's work, in microseconds of an idle core (effort.py; benchmarks.callbacks checks them)
TURN_US = 12_000.0  # with the piece that passes it and a look's own work, well under 50 ms
TURN_GAP_S = 0.004  # before a turn that only finishes the last, so that other callbacks run
WHOLE_HOSTS, WHOLE_LINKS = 256, 8192  # up to which a coordinator ends a round in one callback
SEARCH_US, SEARCHED_LINK_US = 30.0, 0.03  # of the cheapest paths from a host
ROUTES_US, LISTED_ROUTE_US = 60.0, 0.4  # of all routes to a host
PRICED_LINK_US = 0.2  # each time that a link's penalty is copied or summed
NEW_PATH_US = 40.0  # to describe a path, and tell the pump of it
LATE_PATH_US, LATE_FRAME_US = 30.0, 3.0  # to decide whether a path's frames go again

# Losses
LEAST_HOLD_S, MOST_HOLD_S = 0.25, 3.0  # terms wait at relays for a step's time, within these
HOLD_LAG = 1.25  # and until so many times their sum's planned end, since hosts fall behind
PATIENCE_ROUND_TRIPS = 4  # TCP repairs a loss in fewer; after them a frame tries another path
SILENT_S = 1.5  # TCP backs off for minutes, so a connection that is silent this long is dropped

# Frames that a host has refused, since its ranks have yet to call. One is sent again, to ask.
ASKING_SHARE, MOST_ASKING_S = 0.25, 1.0  # between two: of the wait so far, and at most
ASKING_LOAD, SLOWEST_ASKING_S = 0.01, 4.0  # but up to the second, to take no more of a path

# Suspect links
KNOWN_BAD = 4.0  # the price of a link that is believed dead; a struck one's is up to 1
CONVINCING = 3  # strikes, after which frames that have yet to leave avoid a link too
SUSPECT_S = 0.5  # since the first, too: many paths strike at once when a host stalls
FORGET_S = 10.0  # a link that no frame has tried for this long gets another chance
PARDON_S = 120.0  # though resends still prefer other links for this long
THIN = 1 / 8  # of the best way's rate: a slower one is a last resort, as frames would crawl on it
THIN_PRICE = 0.4  # of each link of such a way: two cost less than a link that is surely dead

# Scouts
SCOUT_BYTES = 150  # with its headers and a few lanes
SCOUT_WAIT_S = 0.1  # beyond two round trips; a relay's agent may be in a callback of half that
TRACE_ROUNDS = 64  # each finds one dead leg, and together they take a third of a step's 24 s
MUTE_S = 30.0  # for which a leg that lost a scout is avoided: as long as any search may last
VOLLEY = 12  # scouts; if a quarter of all hashes work both ways, 1 volley in 30 finds none
VOLLEYED_SCOUTS = 512  # of all a group's hosts together, which may all be seeking one root
VOLLEY_S = 0.05  # of its port's time, for those: a tenth of the wait for a ping
