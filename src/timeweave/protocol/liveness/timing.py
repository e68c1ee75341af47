"""How often signs of life are asked for, and how long they count. In wall-clock seconds."""

WARN_S = 3.0  # a silence or other trouble that has lasted this long is passed on
HEARTBEAT_S = 1.0  # a busy rank must hear of a dead root before a reform's grace runs out
HEARTBEATS = 8  # in a limit on silence, at the least: it must leave time to find another way
PULSE_S, URGENT_PULSE_S = 1.0, 0.1  # between looks at the clients' processes; with one in doubt
WAKING_PULSE_S = 0.01  # the first time, if the doubt may only be this agent's own stall
DOUBT_S = 2.0  # after a rank's last proof of life, from which heartbeats name it
LEFT_S = 30.0  # and until which they do, if no process holds it
PING_WAIT_S = 0.5  # for an answer, before another way is tried
URGENT_PING_WAIT_S = 0.1  # beyond two round trips, while a step waits for the way
WARY_S = 2.0  # for which a pair uses both ways after a loss: until a heartbeat has tested the first
STALE_S = 3.0  # a message proves its sender alive no later than this after what it answers
TOO_OLD_S = 13.0  # it then proves nothing, or a way that is nearly too slow could fail a step late
REFUSAL_AGE_S = 0.25  # a refusal may be from before a group this new, and its host's present agent
RELAY_AWAY_S = 25.0  # for a relay's orderly restart, and to find the way through it again
SEARCHES_PER_S = 40  # for ways to silent hosts; each takes a millisecond or more
STALL_S = 0.75  # a timer that is this late shows that the agent itself has stalled
HICCUP_S, HICCUPS = 0.01, 256  # a shorter stall that still lengthens a limit, and how many are kept
FEW_HOSTS = 16  # whose questions cannot keep a root behind
MANY_HOSTS = 64  # a larger group's first step can keep its hosts and their root busy for seconds
OVERLOAD_S = 3.0  # of their own lateness, that such a group's members allow their root
RETRY_S_A_HOST = 0.004  # between tries of such a root, so that all its members' do not swamp it
RETRY_HEARTBEATS = 3  # the most that this may come to
BEHIND_S = 0.1  # a timer that is this late shows that the agent has more work than it can do
LOOKING_SHARE = 0.1  # of a root's time, for its looks at all members
NAMED_HOSTS = 64  # the most that a heartbeat blames, or all would have to carry every name
ROUND_TRIPS = 4  # of a slow way, that a short limit on silence is lengthened to
WAKING_S = 1.5  # after which it listens for this long before it blames others
LEAST_WAKING_S = 0.1  # that time is halved at each stall in a row, down to this
STEADY_S = 5.0  # without a stall, which ends such a row
MOST_SLACK_S = 2.75  # that is allowed for a trouble's having begun before its date
DELAYS = 3  # of the latest heartbeats, whose median shows a way's queue and not a pause
LONGEST_RETRY_S = 2.0  # between a waiting member's questions, where answers take as long
# Questions that are repeated must not fill a slow way, or they would delay their own answers.
QUESTION_BYTES, QUESTIONS_SHARE = 300, 0.1  # of one, and of the way's rate for a whole group's
LONGEST_GAP_S = 3.0  # all the same, to leave time for several tries
LEAST_GAP_S = 0.25  # a faster way needs none: waits double, and soon pass that
