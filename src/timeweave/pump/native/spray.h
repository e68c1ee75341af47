/* What the files of the datagram transport share. datagrams.h has what goes on the wire, and
 * journal/datagrams.md the designs that lost.
 *
 * channels.c   a connection's frames become messages, each kept until its receiver has it whole
 * units.c      a message's pieces leave in units, which are answered or sent again
 * ways.c       which ports and which source port a unit takes
 * masks.c      which source ports it may take
 * sizes.c      how long its datagrams may be
 * delays.c     what a receipt shows of queues and round trips
 * flows.c      a group's window on this host
 * lockstep.c   the window that all senders to one rack share
 * arrivals.c   the receiver's side
 * pieces.c     all that touches a message's bytes
 */
#pragma once

#include "datagrams.h"

/* A flow aims at a queue, its *target*: the least of the first three, and the hosts' noise. */
#define QUEUE_SHARE 0.25           /* of a full queue: links stay busy, and bursts still fit */
#define STEP_SHARE 0.04            /* of the step, which ends about so much late */
#define MOST_QUEUE_S 0.2           /* on a very slow link, whose heartbeats wait in that queue too */
#define STEPLESS_QUEUE_S 0.03      /* where no step is known, as for a brief one, an answer or a relay */
#define FULL_QUEUE_BYTES 1048576.0 /* a usual switch's */
#define LEAST_NOISE_S 50e-6        /* by which interrupts are put off, even on an idle host */
#define MOST_NOISE_S 0.003         /* longer delays are queues */

/* Its window. */
#define GROWTH 0.11       /* of itself in a round trip with no queue. More overfills fast links, where only losses show a queue */
#define LEAST_CHANGE 2.2  /* times that, by which it shrinks at most for a queue */
#define DELAY_TARGETS 3.0 /* a longer round trip makes it no slower to move */
#define LOSS_CUT 1.5      /* times the bytes that are lost */
#define LEAST_BLAME 0.1    /* of that, where a queue would have shown and none has: the link is lossy */
#define SEEN_NOISES 4.0    /* a target of so many shows */
#define BLAMED_QUEUE 0.3   /* of a target, from which a loss is surely a queue's */
#define LEAST_WINDOW 0.03 /* of what its timetable needs */
#define LEAST_OPENING 0.4 /* of that as a step opens, however small the last step's window became */
#define MOST_OPENING 1.25 /* and however large, as when the others had ended */
#define REFIT_FROM 16.0   /* times the pace at which its step opened, from which it opens anew: it had been held back */
#define WAKE_FROM 4.0     /* times the pace at which it fell asleep, from which it wakes. Advice wavers by less, and would hurry it */
#define FILLED 0.63       /* of it must be in flight for it to grow */
#define CATCH_UP 2.7      /* windows in a round trip, at most, so that a window is no burst */
#define SLACK_TARGETS 4.0 /* on a longer round trip those three margins shrink, since a queue holds little of a window */
#define LEAST_SLACK 0.1   /* of each, so that a window can still grow */
#define MOST_PASSED 4.0   /* times its own bytes, that a host counts on relaying in a step */
#define STEPLESS_BYTES 262144.0 /* the window with which a flow opens that has no timetable: what a brief step may put on a link */
#define REOPENING 4.0     /* times what it was, at most, as a brief step begins with no other under way */
#define AHEAD 1.25        /* windows of frames are built, so that threads can work while others send */

/* Who gives way. A flow's *need* is the window that its timetable or its backlog asks for, over the one that it has. */
#define FAIRNESS 0.5      /* the power of its need by which its target rises, and its cuts fall */
#define LEAST_NEED 0.5    /* so that a flow which is held back keeps a target */
#define MOST_NEED 64.0    /* enough to get a share beside TCP, which fills the whole queue */
#define CROWDED_TRIPS 1.5 /* of its usual round trips, from which others' queues raise its need */
#define LAG_GAIN 1.5      /* targets, for each round trip by which a host lags behind its group */
#define HURRY 4.0         /* of its growth again, for each such round trip, where queues show */
#define MOST_HURRY 8.0    /* times its growth, and its target: answers that queue on the way back hold its window too */
#define LAG_BIAS 0.1      /* round trips by which others' heads are out of date */
#define OTHERS 10.0       /* units in the running mean of that lag */
#define LEAST_TARGET 0.15 /* of the usual one, for a host that leads */
#define MOST_TARGET 3.0   /* and for one that lags, */
#define FULLEST 0.75      /* unless more is still within so much of a full queue */

/* The window that a rack's senders share. */
#define FRONT_LEAD 1.2  /* targets by which a frame may be ahead of those that arrive. With half, links run empty */
#define FRONT_HEADS 16.0 /* in the running mean of their progress */
#define FRONT_CLIP 2.0  /* targets by which one head counts at most, so that a straggler holds nobody */
#define FRONT_TRIPS 4.0 /* over which their pace is taken */
#define LEAST_PACE 0.2  /* of the timetable's */
#define MOST_SLIP 1.0   /* targets that a slow pace adds to a wait: else an old word would make itself true */

/* Units. */
#define LEAST_UNIT_BYTES 8192.0 /* so that at an MTU of 1,500, receipts take 1% of a link and not 4% */
#define UNIT_S 300e-6      /* on its links. Longer units cost less processor, and balance links worse */
#define WINDOW_UNITS 4.0   /* in a window at the least, or it would be all or nothing */
#define SHORT_PIECES 8.0   /* pieces' times, and the noise, for which a receiver waits for the rest of a unit */
#define PATIENCE 1.8       /* mean deviations beyond the usual round trip, until a unit is overdue */
#define HEDGE 2.0          /* and so many targets, since a needless repeat crosses the full link too */
#define CHEAP_BYTES 2048.0 /* a brief step's unit that is shorter costs little to repeat, and waits for no target */
#define BACK_OFF 1.5       /* times its channel's latest round trip, at the least, once it has been overdue twice */
#define DEFERRAL 50.0      /* targets for which an overdue unit waits behind new ones, unless a sum awaits it: it may only be late */
#define MOST_HELD_S 0.2    /* of a round trip, for which its hosts were busy. Longer is a pause, and says nothing of the next trip */
#define PAUSED_S 1.0       /* a mean round trip that is longer, and */
#define PAUSED_TRIPS 8.0   /* so many times the latest, holds a pause of which no host knew, as of a virtual machine */
#define STUCK_TRIES 8      /* of a unit, after which STUCK_S with no progress ends its channel. A pause takes fewer */
#define STALE_TRIPS 2.0    /* with no receipt from a rack, after which scouts' round trips count */

/* Ways, and the scouts that go beside units. */
#define SCOUTING 0.35   /* scouts for each unit that meets its target, and a tenth of that with no queue */
#define LOSS_SCOUTS 2.0 /* after a loss */
#define LOSS_QUEUES 3.0 /* targets of queue, for which a loss counts in its rack's mean */
#define MOVING 4.0      /* how readily a way gives place to a quicker one */
#define JUMPING 1.0     /* and to a far quicker one */
#define CRAWLING 2.0    /* targets beyond its rack's mean queue, from which a way is left with no rival */
#define SURE_NOISES 1.0 /* by which it must be quicker */
#define CLONING 0.3     /* the chance that a unit with no idle way copies a good one, and draws no new one */

/* The scouts that go ahead of a frame, to a host that has lately had none. Where queues show: */
#define SPARSE_QUEUES 1.5   /* full queues' times between a pair's frames, from which ways that move by receipts swing */
#define SPARSE_FRAMES 2.5   /* of a pair in a step, below which receipts come too late in any case */
#define AHEAD_TARGETS 2.8   /* of queue, there and back, that a scout may meet and yet be in time */
#define AHEAD_SCALE 2.5     /* targets of queue that make a way e times less likely. Fewer make links swing */
#define AHEAD_KEEPING 0.45  /* the chance that one of the two tries the last frame's way. More replays the last step's swings */
#define AHEAD_WAIT 1.5      /* targets after which more go, if neither is back */
/* And where they do not: */
#define LOOK_AHEAD 0.9      /* round trips. With fewer they are not back in time, and with more they are out of date */
#define FRESH_TRIPS 2.0     /* for which what a way has met still holds */
#define AHEAD_SCOUTING 5.5  /* their chance, over the share of its target that the rack's queue is */
#define AHEAD_MOVING 0.28   /* the chance to take the new way, for each round trip that it gains. More makes links swing */
#define AHEAD_JUMPING 1.0   /* and for one that is far quicker */
#define SCOUTED_BYTES 100e3 /* that may follow one scout */

/* A host's budget of scouts. Hosts that are only late look silent, and a storm of scouts would make them later. */
#define MOST_SCOUTS 384.0      /* that it saves up. Half are kept for losses and silences */
#define SCOUTS_PER_S 64.0      /* that it gets in any case */
#define BYTES_A_SCOUT 4096.0   /* that are answered, for one more */
#define FINDERS_SCOUTS 8.0     /* for an echo that ends a silence in time, so that a search which finds ways pays for itself */
#define VOLLEY_SHARE (1 / 24.0) /* of the budget, that one volley may take */
#define TURN_S (1 / SCOUTS_PER_S) /* of a silent host, once it is spent. A shorter silence or lateness is ignored: a fast step is no longer */

/* Dead ways, and silent hosts. */
#define DEAD_PROBES 2.0        /* by a lost way that go unanswered while its host is heard, after which it is dead */
#define WARY_FROM 0.25         /* of its units overdue, from which a host sends payloads only by ways that have been answered */
#define WARY_QUEUE 0.5         /* of its target: behind a longer queue, a unit is more likely late than lost */
#define WARY_UNITS 16.0        /* in the running mean of that share */
#define WARY_UNTIL 0.8         /* of its scouts answered, */
#define WARY_SCOUTS 32.0       /* among so many */
#define WARY_VOLLEY 16.0       /* scouts, so that one nearly always gets through a fabric that has lost half of its spines */
#define SILENT_SCOUTS 4.0      /* in each volley at a host that answers nothing */
#define SEARCH_PATIENCES 8.0   /* of silence, and MINDED_S, after which a volley is one scout */
#define SILENT_SHARE 0.25      /* of its silence, between volleys */
#define MOST_VOLLEY_GAP_S 0.25 /* by which a host that is back is found */
#define MINDED_S 1.0           /* in which no piece has come through, after which Python may try other paths */
#define MASKED_S 0.5           /* of silence, after which a link that should be spared is better than none */
#define STUCK_S 10.0           /* of silence, which ends a channel, or a message that has come in part */
#define IDLE_S 600.0           /* after which a channel or a flow is forgotten */

/* Paths that drop long datagrams, or bursts. */
#define DOUBT_LOSSES 3   /* in a row, a round trip apart, while the host is heard, and */
#define DOUBT_S 0.25     /* for so long, after which scouts of several sizes go with each further one */
#define SIZE_VOLLEYS 3   /* of those, after which the longest that came through is taken */
#define WIDEN_S 30.0     /* between tries of longer ones after that */

enum { LEAST_DATAGRAM_BYTES = 548 }; /* what every IPv4 host must take */
enum { BESIDE, BEFORE, PROBE, SIZED, ERRANDS }; /* what a scout is for, which its label has in place of a message */
enum { MOST_ENDS = 16, MOST_IDLE_WAYS = 4096, MOST_OPEN = 1 << 14, MOST_UNSENT_BYTES = 1 << 20 };
enum { MOST_SEARCHED = 16 }; /* of the latest flows, for the one that a head names */
enum { WHOLE_MESSAGE = 0x100 }; /* a receipt's verdict has this, and the cause of a refusal if there was one */

/* One pair of ports between two hosts. */
typedef struct {
    uint8_t lane[LANE_BYTES];
    int32_t path; /* that stands for it in its net; -1 for none */
    float weight; /* of its chance to be drawn */
} End;

/* The ends among which a net's direct frames to one host may choose. */
struct Ends {
    uint64_t handle; /* of their channel */
    int count, leaf;
    End ends[];
};

/* How far in a step's timetable the heads have got that come to one host. */
typedef struct {
    uint16_t step;
    double progress, pace; /* the second is a share of the timetable's */
    double at_s;
} Front;

/* What the round trips to one rack have been beyond their paths' own. One pair has too few. */
typedef struct {
    double queue_s, seen_s; /* the first counts losses too */
    double trip_s, spread_s;
    double least_s, heard_s, learned_s;
    double dead_s, healed_s; /* when a way to it was last found dead, and when such a way answered again */
    Front front;             /* the latest that one of its hosts has told */
} Region;

/* A way as its channel knows it: the place of its end, and its source port. */
typedef struct {
    uint8_t end, port;
} Draw;

typedef struct {
    Draw draw;
    uint32_t used; /* in STAMP_S */
    float queue_s; /* that it then met; NAN if that is not known */
} Idle;

/* What is known to get through to a host. */
typedef struct {
    int datagram_bytes;
    bool bursts;
} Fit;

/* A message that has come in part. */
typedef struct {
    Buffer *buffer;
    int piece_bytes, missing;
    /* The latest unit, while its last piece has not come: */
    Node cut_short; /* among the pump's */
    Head head;
    uint8_t back[LANE_BYTES];
    double arrived_s, due_s;
    int users; /* its slot, and the threads that copy into it */
    uint64_t got[];
} Partial;

typedef struct {
    Partial *partial;
    uint16_t verdict;
} Slot;

struct Channel {
    Connection *connection;
    uint64_t id;   /* as its datagrams to the far host have it */
    uint16_t net;  /* the serial of the one whose paths its ends name */
    int users;     /* threads that are reading it */
    double latency_s, bytes_per_s; /* of its path, as far as they are known */
    int link_count;
    /* What it sends. `messages` is a ring from `oldest` to `next`, with NULL for those that have ended. */
    struct Message **messages;
    uint32_t oldest, next, mask;
    int64_t unsent_bytes;
    double heard_s, trip_s;
    double held_s;             /* for which its host let the latest piece or scout wait */
    double silent_s, volley_s; /* since when it has answered nothing, or 0; and when its next scouts leave */
    double gap_s;              /* between its volleys. An echo that takes longer shows a late host, and no new way */
    Node silent;               /* among the pump's */
    Node parked, waiting;      /* meanwhile: its Units that are overdue, and its Messages that have not left */
    /* Its ways. */
    End *ends;
    int end_count;
    Idle *idle; /* a ring */
    uint32_t idle_first, idle_count, idle_room;
    Draw good, rival; /* the latest to be answered; and the latest that a scout has tried */
    bool has_good;
    struct { /* two scouts for its next frame: by the way that it would take, and by a new one */
        Draw usual, best;
        double sent_s, usual_s, best_s; /* and the queues that they met; infinite until they are back */
        double bytes;                   /* that are still to take the new way */
        bool is_open, has_more;         /* the frame has yet to choose; and further scouts have gone */
    } ahead;
    struct { /* a way that has lost a unit, and that scouts try until it answers */
        Draw draw;
        int misses;
        double probed_s; /* 0 for none */
    } lost;
    uint16_t counted; /* the step in which it has so many `frames` */
    int frames;
    Front front;
    double used_s;
    double free_s; /* until when it takes any source port, since those allowed went unanswered */
    double rival_queue_s, rival_s;
    /* Its datagrams' size. */
    Fit fit;        /* all zero, unless it has been narrowed */
    double widen_s; /* when longer ones are next tried */
    struct {        /* losses in a row */
        int losses, volleys, weight;
        double first_s, last_s;
        Fit found;
    } doubt;
    /* Its delays. */
    int leaf;   /* or -1, and then it is a region by itself */
    Region own;
    Floor floor;
    /* What it receives. `slots` is a ring from `base` on. */
    Slot *slots;
    uint32_t base, slot_room;
    double came_s;
    uint32_t addresses[MOST_ENDS]; /* its opener's, where a gateway hides them; else 0 */
};

struct Flow {
    Node node, stirred;
    Node line;  /* Tasks that wait for the window; or if it is brief, Runs, which take turns */
    Node fresh; /* Messages with pieces that have never left */
    Node late;  /* Units that are overdue */
    uint64_t group; /* or if it is brief, the `window` that its groups name */
    bool is_brief;
    const Run *run; /* its latest, while that lasts */
    int users;      /* runs and messages */
    uint16_t step;  /* as heads name it */
    double window_bytes, least_bytes, flying_bytes;
    double usual_bytes;  /* the window that its timetable needs, at one timetable a second */
    double queued_bytes; /* of frames that have passed the line, and have yet to leave */
    double passed_bytes; /* that this host has relayed for it since its latest step began */
    bool is_opening;     /* a relay's window doubles in each round trip, until it meets a queue or a loss */
    double slack;        /* from 0 to 1: how far its window may be from what it uses */
    double queue_s;      /* its target, less the noise; 0 if each channel has its own */
    double deepest_s;    /* the same, on its slowest path */
    double sparse_frames; /* to one host in a step, up to which scouts go ahead of each */
    double trip_s, usual_trip_s, span_s;
    Front front;
    double progress;     /* of its latest frame, on the timetable */
    double lag, lag_s;   /* behind the heads that come; and when the latest did */
    double free_s, wake_s, used_s;
    double slept_speed;  /* of its step, when a frame last had to wait for its turn */
};

typedef struct Message {
    Node line;  /* in its flow, or in its silent channel */
    Node units;
    Channel *channel;
    Flow *flow;
    Buffer *body, *rest;
    uint32_t number;
    int length, piece_bytes, piece_count;
    int next, missing; /* its first piece that has never left; and how many are not known to have come */
    double moved_s;    /* when its latest new piece left, or one was last known to have come */
    bool is_waiting;   /* for its channel, so its flow does not count it */
    uint64_t got[];
} Message;

typedef struct Unit {
    Node in_message, late;
    Message *message;
    int first, count, bytes, tries;
    int timer; /* its place in the pump's heap while it is in flight; else -1 */
    Draw draw;
    double sent_s, due_s; /* when it is overdue, and then when it may go again */
    double rested_s;      /* since its way was last used */
    float last_queue_s;   /* and what it then met */
} Unit;

typedef struct {
    uint64_t addresses, ports;
    bool is_used;
} Mask;

struct Spray {
    Spraying given;
    uint64_t random;
    Node flows, stirred; /* the groups' Flows; and those that may be able to send */
    Node silent;         /* Channels */
    Node cut_short;      /* Partials */
    Flow prompt;         /* with no window: for answers, and for a few brief steps of tiny frames */
    Node briefs;         /* Flows: for the other brief steps */
    Burst *replies;      /* a ring of receipts, scouts and echoes */
    uint32_t reply_first, reply_count, reply_room;
    Unit **timers;
    int timer_count, timer_room;
    Region *regions; /* by leaf */
    int region_count;
    Mask *masks; /* a hash table */
    uint32_t mask_count, mask_room;
    int64_t partial_count;
    double budget, budget_s; /* of scouts, and when it last grew */
    double noise_s, mean_noise_s;
    double bytes_per_s; /* of the latest sender's links: a relay knows no other rate */
    double wake_s, volley_s, sweep_s;
    double overdue, wary_s; /* the share of its units that are; and since when it has been wary, or 0 */
    int scouts, echoes;     /* on new ways, lately, while it is */
    double counted_s;       /* since when those are counted */
    double healed_s;        /* when it last ceased to be wary */
    bool is_announced; /* in memory: an event has told of its bursts */
};

static inline bool has_bit(const uint64_t *bits, int place) { return bits[place / 64] >> place % 64 & 1; }
static inline void set_bit(uint64_t *bits, int place) { bits[place / 64] |= UINT64_C(1) << place % 64; }
static inline size_t bits_bytes(int count) { return (size_t)(count + 63) / 64 * sizeof(uint64_t); }
static inline double within(double value, double least, double most) { return fmin(fmax(value, least), most); }
static inline bool is_same(Draw a, Draw b) { return a.end == b.end && a.port == b.port; }
static inline bool is_single(const Channel *channel) { return channel->fit.datagram_bytes && !channel->fit.bursts; }
static inline bool is_accepted(const Channel *channel) { return channel->id & 1; }

/* Its payload is still in a rank's buffer, which may be read only while its send is wanted and keeps its run busy. */
static inline bool message_lies_in_rank(const Message *message) { return message->rest && message->rest->lender == message->body; }

static inline bool queues_show(const Spray *spray, const Flow *flow) { return flow->queue_s > SEEN_NOISES * spray->noise_s; }
static inline bool is_unpaced(const Spray *spray, const Flow *flow) { return flow == &spray->prompt || flow->is_brief; }
static inline double slackened(const Flow *flow, double factor) { return 1 + (factor - 1) * flow->slack; }

/* Of so many pieces from this one on. */
static inline int pieces_bytes(int length, int piece_bytes, int first, int count) {
    return LESSER(count * piece_bytes, length - first * piece_bytes);
}

/* A rate as heads have it, to within 13%. */
static inline uint8_t speed_of(double bytes_per_s) { return (uint8_t)within(3 * log2(bytes_per_s) + 0.5, 0, 127); }
static inline double rate_of(uint8_t speed) { return exp2(speed / 3.0); }

static inline uint64_t spray_bits(Spray *spray) {
    uint64_t bits = spray->random += UINT64_C(0x9E3779B97F4A7C15);
    bits = (bits ^ bits >> 30) * UINT64_C(0xBF58476D1CE4E5B9);
    bits = (bits ^ bits >> 27) * UINT64_C(0x94D049BB133111EB);
    return bits ^ bits >> 31;
}

static inline double spray_chance(Spray *spray) { return (double)(spray_bits(spray) >> 11) * 0x1p-53; }

/* channels.c */
Channel *channel_named(Pump *pump, uint64_t id, bool makes); /* by the id in a datagram that has come */
void channel_hear(Pump *pump, Channel *channel, double now_s);
void channel_fall_silent(Pump *pump, Channel *channel, double now_s);
void channel_review(Pump *pump, Channel *channel);
double channels_look(Pump *pump, double now_s);
Message *message_of(const Channel *channel, uint32_t number);
bool message_is_wanted(Pump *pump, const Message *message);
void message_settle(Pump *pump, Message *message, const Receipt *receipt, double arrived_s);
void message_recut(Pump *pump, Message *message); /* into shorter pieces, as a new message */
void message_end(Pump *pump, Message *message);
void message_queue(Message *message, Node *line); /* in its flow's line or its channel's; NULL for neither */

/* units.c */
Burst *spray_reply(Spray *spray); /* room for one; NULL if too many wait */
void unit_end(Pump *pump, Unit *unit);
void unit_hear(Pump *pump, const Receipt *receipt, double arrived_s);

/* ways.c */
Way way_of(const Channel *channel, Draw draw);
void way_report(Pump *pump, const Channel *channel, Draw draw, int bytes, double queue_s); /* as `net_note_unit` */
void way_choose(Pump *pump, Unit *unit, double now_s);
void way_keep(Channel *channel, Draw draw, double used_s, double queue_s);
void way_answered(Pump *pump, const Unit *unit, double queue_s, double trip_s);
void way_lost(Pump *pump, const Unit *unit, double now_s);
void way_arrived(Channel *channel, const uint8_t *back, const Label *label);
void ways_look_ahead(Pump *pump, Channel *channel, const Flow *flow, double left_s); /* until its frame is due */
double ways_ready_s(Pump *pump, Channel *channel, const Flow *flow); /* until when a frame waits for its scouts */
bool ways_are_in_doubt(Spray *spray, Channel *channel, double now_s);
double ways_budget(Pump *pump, double gain); /* returns the scouts that this host may now send */
Burst *way_scout(Pump *pump, const Channel *channel, Draw draw, int errand, const Flow *flow); /* NULL if too many wait */
void ways_scout(Pump *pump, Channel *channel, int count);
void ways_echoed(Pump *pump, Channel *channel, const Receipt *echo, double arrived_s);

/* sizes.c */
int size_of_pieces(const Spray *spray, const Channel *channel);
void size_lost(Pump *pump, const Unit *unit, double now_s);
void size_passed(const Message *message, const Receipt *receipt);
void size_widen(Pump *pump, Channel *channel, Draw draw, double now_s);
void size_echoed(const Spray *spray, Channel *channel, const Label *echo);

/* masks.c */
uint8_t allowed_port(const Spray *spray, const uint8_t *lane, uint8_t port);

/* delays.c */
typedef struct {
    double sent_s, trip_s, queue_s;
    double own_s; /* that its bytes took on their links */
} Delay;

Region *region_of(Spray *spray, Channel *channel);
double delay_target_s(const Spray *spray, const Channel *channel, const Flow *flow);
double delay_patience_s(Spray *spray, Channel *channel, const Flow *flow, int bytes);
Delay delay_measure(Spray *spray, Channel *channel, const Receipt *receipt, int bytes, double arrived_s);
void delay_note_loss(Spray *spray, Channel *channel, const Flow *flow);
void delay_note_noise(Spray *spray, double difference_s);
void delay_learn(Spray *spray, Channel *channel, const Flow *flow, Delay delay);

/* gauges.c */
typedef struct Gauge Gauge;
void gauge_arrived(Pump *pump, const Channel *channel, const Flow *flow, Draw draw, int bytes, Delay delay);
void gauge_lost(Pump *pump, const Message *message, Draw draw, int bytes);

/* flows.c */
void flow_init(Flow *flow);
Flow *flow_of(Pump *pump, uint64_t group);
Flow *flow_named(Spray *spray, uint16_t step); /* NULL unless that step is running */
void flow_stir(Spray *spray, Flow *flow);
double flow_boldness(const Flow *flow);
bool flow_expects_more(const Flow *flow);
void flow_admit(Pump *pump, Flow *flow);
void flow_answered(Spray *spray, Flow *flow, Channel *channel, int bytes, Delay delay);
void flows_reopen(Spray *spray);
void flow_lost(Spray *spray, const Message *message, int bytes); /* or negative, for bytes that were only late */
void flows_hear(Spray *spray, const Head *head, double now_s);

/* lockstep.c */
void front_hear(Flow *flow, double progress, double arrived_s);
void front_tell(Spray *spray, uint16_t step, Receipt *receipt);
void front_learn(Spray *spray, Channel *channel, const Receipt *receipt, Delay delay);
double front_ready_s(Spray *spray, Channel *channel, const Flow *flow, double progress);

/* arrivals.c */
/* So many pieces of one unit, each `stride` after the last. `head` is the first's, with the last's count. */
void pieces_arrive(Pump *pump, const uint8_t *back, const Head *head, int count, const uint8_t *bytes, size_t stride,
                   double arrived_s);
void bare_arrive(Pump *pump, const uint8_t *back, const void *datagram, double arrived_s); /* any other, checked */
double arrivals_look(Pump *pump, double now_s);
void slots_clear(Pump *pump, Channel *channel, bool only_partial);

/* pieces.c; these run without the lock */
void piece_keep(uint8_t *into, const uint8_t *piece, size_t length);
int message_read(Pump *pump, Connection *from, const uint8_t *bytes, size_t length, double arrived_s); /* returns why not */
