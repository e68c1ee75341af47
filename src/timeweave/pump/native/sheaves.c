/* Carries the frames of a long path, which has far more in flight than one TCP window holds.
 * journal/long-links.md has the numbers.
 *
 * Such a path has a *sheaf* of connections, its *strands*, as many as its rate times its delay asks
 * for. A frame takes the next strand whose TCP window has room for it, and otherwise waits here.
 *
 * - TCP halves a window for a loss, and widens only one that is full. So where a hash has put the
 *   strands on unequal links, frames leave those on the fuller link, and stay away.
 * - Frames that have waited keep the timetable's gaps, a little shortened. A switch's queue holds a
 *   thousandth of a round trip, so no burst would survive.
 * - Linux halves the window of a connection for every 200 ms in which it sends nothing. So idle
 *   strands are pinged sooner than that.
 * - A strand that is silent while others answer gives them its frames. If none answers, the sheaf is
 *   *mute*, and frames take their path's own connection, whose troubles Python deals with.
 */
#include "internal.h"

#include <errno.h>

enum { FIRST_STRAND = 64, MOST_STRANDS = 128 }; /* as a lane's last byte, above the stripes */

#define STRAND_BYTES 200e3 /* in flight on each; half as much gains nothing */
#define SPARE_STRANDS 6    /* so that a hash leaves some on each link */
#define HASHES 4           /* times as many at most: with one of two links dead, 1 in 4 works both ways */
#define FIRST_PACKETS 10   /* Linux's first window */
#define HASTE 1.25         /* times the timetable's speed, for frames that have waited */
#define WARM_S 0.12        /* of quiet before a ping */
#define IDLE_LOOK_S 0.04   /* which may be so much later */
#define STRAND_REST_S 1e-6 /* between looks, for each strand: twenty times what a look costs */
#define KEPT_WARM_S 60.0   /* after its last frame */
#define REDIAL_S 1.0       /* for a strand that is silent or broken: TCP would back off for longer */

/* In round trips */
#define TAIL_TRIPS 0.25    /* after a strand's last frame, a ping shows TCP whether that was lost */
#define DOUBT_TRIPS 1.2    /* of silence, after which a strand gets no frames */
#define STALL_TRIPS 2.5    /* and gives up those that it has: TCP repairs one loss in fewer */
#define MUTE_TRIPS 10      /* enough to find that, and to try two sets of new strands */
#define BEHIND_TRIPS 3     /* frames that have waited so long show that their path has too little room */
#define COLD_TRIPS 20      /* of sending, before which the windows may still be growing */

typedef struct {
    uint64_t handle;
    double dialled_s;
} Strand;

struct Sheaf {
    Sheaf *older;
    Node waiting; /* Tasks */
    uint8_t lane[LANE_BYTES];
    int count, stalled, latest; /* strands: all, those of no use, and the last to be tried */
    int packet_bytes;
    uint32_t run;  /* of the latest frame to fall due, */
    double due_s;  /* its place in that run's timetable, */
    double used_s; /* and when that was */
    double trip_bytes, most_trip_bytes; /* that fall due in a round trip: lately, and ever */
    double least_trip_s, trip_s, busy_s; /* the last is how long it has been sending, in all */
    double turn_s;  /* of the latest frame to leave */
    double heard_s, lost_s; /* on any strand */
    double asked_s; /* when the first frame since then fell due */
    Strand strands[MOST_STRANDS];
};

int pump_net_sheaf(Pump *pump, Net *net, int number, int like, int packet_bytes) {
    lock(pump);
    bool fit = number >= 0 && number < net->path_count && like >= 0 && like < net->path_count && packet_bytes > 0;
    Path *path = fit ? net->paths[number] : NULL, *first = fit ? net->paths[like] : NULL;
    fit = fit && path->host == first->host && path->lane_count + first->lane_count == 2 && first->latency_s > 0;
    if (fit && !first->sheaf) {
        Sheaf *sheaf = first->sheaf = zeroed(sizeof(Sheaf));
        sheaf->older = net->sheaves, net->sheaves = sheaf;
        sheaf->least_trip_s = sheaf->trip_s = 2 * first->latency_s;
        sheaf->packet_bytes = packet_bytes, sheaf->used_s = -INFINITY;
        memcpy(sheaf->lane, first->lanes, LANE_BYTES);
        list_init(&sheaf->waiting);
    }
    if (fit) path->sheaf = first->sheaf;
    unlock(pump);
    return fit;
}

void sheaf_answer(Pump *pump, Connection *from) {
    if (from->dead) return;
    frame_seal(pump, (Header){.kind = PONG}, connection_append(pump, from, sizeof(Header)));
    list_remove(&from->lazy);
    connection_review(pump, from);
}

/* Its strands to the old address break or fall silent, and are dialled again as any others are. */
void sheaf_readdress(Sheaf *sheaf, const uint8_t *lane) { memcpy(sheaf->lane, lane, LANE_BYTES); }

void sheaves_free(Net *net) {
    for (Sheaf *sheaf; (sheaf = net->sheaves); free(sheaf)) net->sheaves = sheaf->older;
}

/* Strands */

static bool owes_an_answer(const Connection *strand) { return strand->flight_bytes || strand->asked_s > strand->heard_s; }

static void ask(Connection *strand, double now_s) {
    if (!owes_an_answer(strand)) strand->asked_s = now_s;
}

static void ping(Pump *pump, Connection *strand, double now_s) {
    ask(strand, now_s);
    strand->prodded_s = now_s, strand->ends_in_data = false;
    frame_seal(pump, (Header){.kind = PING}, connection_append(pump, strand, sizeof(Header)));
    connection_review(pump, strand);
}

/* A new one first needs a handshake, and its receiver's first window may be less than a frame. */
static double silent_trips(const Net *net, const Sheaf *sheaf, const Connection *strand, double now_s) {
    if (!owes_an_answer(strand)) return 0;
    return (now_s - fmax(strand->asked_s, strand->heard_s) - net->policy.late_s) / sheaf->trip_s - 2 * !strand->heard;
}

/* While others are of no use, a new strand must answer before it gets a frame. */
static Connection *dial(Pump *pump, Sheaf *sheaf, int place, double now_s) {
    sheaf->lane[LANE_BYTES - 1] = (uint8_t)(FIRST_STRAND + place);
    Connection *strand = connection_to(pump, sheaf->lane);
    sheaf->strands[place] = (Strand){strand->handle, now_s};
    if (sheaf->stalled) ping(pump, strand, now_s);
    else strand->window_bytes = FIRST_PACKETS * sheaf->packet_bytes;
    return sheaf->stalled ? NULL : strand;
}

static bool may_grow(const Sheaf *sheaf) {
    double wanted = SPARE_STRANDS + sheaf->most_trip_bytes / STRAND_BYTES;
    return sheaf->count - sheaf->stalled < wanted && sheaf->count < fmin(HASHES * wanted, MOST_STRANDS);
}

static bool takes(const Net *net, const Sheaf *sheaf, const Connection *strand, int64_t bytes, double now_s) {
    return strand && strand->flight_bytes + bytes <= strand->window_bytes &&
           silent_trips(net, sheaf, strand, now_s) < DOUBT_TRIPS;
}

static Connection *with_room(Pump *pump, const Net *net, Sheaf *sheaf, int64_t bytes, double now_s) {
    for (int turn = 0; turn < sheaf->count; turn++) {
        sheaf->latest = (sheaf->latest + 1) % sheaf->count;
        Connection *strand = connection_of(pump, sheaf->strands[sheaf->latest].handle);
        if (takes(net, sheaf, strand, bytes, now_s)) return strand;
    }
    return NULL;
}

/* Of those that are not yet overfull, the one whose last loss is oldest, as its link has room. */
static Connection *to_overfill(Pump *pump, const Net *net, const Sheaf *sheaf, double now_s) {
    Connection *best = NULL;
    for (int turn = 1; turn <= sheaf->count; turn++) {
        Connection *strand = connection_of(pump, sheaf->strands[(sheaf->latest + turn) % sheaf->count].handle);
        if (takes(net, sheaf, strand, 1, now_s) && (!best || strand->lost_s < best->lost_s)) best = strand;
    }
    return best;
}

/* Frames */

static bool is_mute(const Net *net, const Sheaf *sheaf, double now_s) {
    return sheaf->asked_s > sheaf->heard_s && now_s > sheaf->asked_s + MUTE_TRIPS * (sheaf->trip_s + net->policy.late_s);
}

/* If no window has room for a whole frame, one is overfilled, which makes TCP widen it. */
static void release(Pump *pump, Net *net, Sheaf *sheaf, double now_s) {
    while (!list_empty(&sheaf->waiting)) {
        Task *task = OWNER(sheaf->waiting.next, Task, line);
        double turn_s = sheaf->turn_s + task->gap_s / HASTE;
        if (turn_s > now_s + net->policy.grain_s) {
            net->release_s = fmin(net->release_s, turn_s - net->policy.grain_s / 2);
            return;
        }
        Connection *strand = with_room(pump, net, sheaf, task->wire_bytes + (int64_t)sizeof(Header), now_s);
        task->cramped = !strand || !strand->heard;
        if (!strand && may_grow(sheaf)) strand = dial(pump, sheaf, sheaf->count++, now_s);
        if (!strand && !(strand = to_overfill(pump, net, sheaf, now_s))) return;
        task->behind = now_s > task->queued_s + BEHIND_TRIPS * (sheaf->trip_s + net->policy.late_s);
        sheaf->turn_s = fmax(turn_s, now_s - net->policy.late_s);
        ask(strand, now_s);
        strand->ends_in_data = true;
        task->sheaf = sheaf;
        send_launch(pump, task, task->own, strand);
    }
}

/* Returns the time that the timetable leaves before this frame. */
static double note_due(Sheaf *sheaf, const Task *task, double now_s) {
    const Run *run = task->run;
    if (sheaf->run != run->serial) sheaf->run = run->serial, sheaf->due_s = row_of(task)->due_s;
    double ahead_s = fmax(row_of(task)->due_s - sheaf->due_s, 0), since_s = now_s - sheaf->used_s;
    sheaf->due_s += ahead_s, sheaf->used_s = now_s;
    sheaf->busy_s += fmin(since_s, sheaf->least_trip_s);
    sheaf->trip_bytes = sheaf->trip_bytes * exp(-since_s / sheaf->least_trip_s) + task->wire_bytes;
    sheaf->most_trip_bytes = fmax(sheaf->most_trip_bytes, sheaf->trip_bytes);
    return run->start.flags & URGENT || !(run->start.speed > 0) ? 0 : fmin(ahead_s / run->start.speed, sheaf->trip_s);
}

/* False if the frame must take its path's own connection. Resends and grants go first. */
bool sheaf_takes(Pump *pump, Task *task) {
    Net *net = task->run->net;
    Sheaf *sheaf = net->paths[task->own]->sheaf;
    if (!sheaf || task->tied || task->run->start.flags & (TINY | LAZY)) return false;
    double now_s = clock_s(pump);
    if (sheaf->asked_s <= sheaf->heard_s) sheaf->asked_s = now_s;
    task->gap_s = task->stage == WAITING ? (float)note_due(sheaf, task, now_s) : 0;
    sheaf->used_s = now_s;
    net->review_s = fmin(net->review_s, now_s + TAIL_TRIPS * sheaf->trip_s);
    if (is_mute(net, sheaf, now_s)) return false;
    task->run->is_long = true;
    bool is_first = task->attempts || !row_of(task)->length || task->run->start.flags & URGENT;
    list_remove(&task->line);
    list_put(is_first ? sheaf->waiting.next : &sheaf->waiting, &task->line);
    task->stage = BLOCKED, task->queued_s = now_s;
    release(pump, net, sheaf, now_s);
    return true;
}

/* Its frame is no longer in flight. */
void sheaf_leave(Pump *pump, Task *task) {
    Sheaf *sheaf = task->sheaf;
    task->sheaf = NULL;
    release(pump, task->run->net, sheaf, clock_s(pump));
}

void sheaf_hear(Pump *pump, Task *task, const Header *answer) {
    Sheaf *sheaf = task->sheaf;
    Connection *strand = task->connection;
    double now_s = sheaf->heard_s = clock_s(pump);
    if (connection_has_lost(strand)) sheaf->lost_s = strand->lost_s = now_s;
    task->cramped |= task->queued_s < strand->lost_s || task->attempts > 1;
    if (!task->cramped) sheaf->trip_s += (fmin(fmax(now_s - answer->sent_s, sheaf->least_trip_s), 2 * sheaf->trip_s) - sheaf->trip_s) / 16;
}

/* Whether a frame's delay says something of its links. A wait for TCP's window does not, and nor
 * does a queue so short that the strands on it soon leave it. But if warm strands fall far behind,
 * their links have too little room.
 */
bool sheaf_delay_tells(const Task *task, double delay_s) {
    const Sheaf *sheaf = task->sheaf;
    if (!sheaf) return task->connection; /* or else it has left a strand that stalled */
    const Net *net = task->run->net;
    bool is_warm = sheaf->busy_s > COLD_TRIPS * sheaf->least_trip_s;
    /* A window may have been halved since it was last read. */
    bool was_free = !task->cramped && task->queued_s > sheaf->lost_s + STALL_TRIPS * sheaf->trip_s;
    if (is_warm && (task->behind || (was_free && delay_s > 2 * net->policy.late_s))) return true;
    return !task->cramped && delay_s < net->noise_s;
}

/* By the clock */

static bool needs_ping(const Sheaf *sheaf, const Connection *strand, bool doubts, double now_s) {
    double quiet_s = now_s - fmax(strand->moved_s, strand->prodded_s);
    if (strand->flight_bytes && strand->ends_in_data && quiet_s > TAIL_TRIPS * sheaf->trip_s) return true;
    return quiet_s > WARM_S + sheaf->least_trip_s / 2 || ((strand->flight_bytes || doubts) && quiet_s > DOUBT_TRIPS * sheaf->trip_s);
}

/* Returns whether some frame is on a strand that is in doubt. */
static bool count_stalled(Pump *pump, const Net *net, Sheaf *sheaf, double now_s) {
    bool doubts = false;
    sheaf->stalled = 0;
    for (int place = 0; place < sheaf->count; place++) {
        Connection *strand = connection_of(pump, sheaf->strands[place].handle);
        double trips = strand ? silent_trips(net, sheaf, strand, now_s) : INFINITY;
        sheaf->stalled += trips > STALL_TRIPS;
        if (!strand) continue;
        doubts |= strand->flight_bytes && trips > DOUBT_TRIPS;
        if (strand->heard) sheaf->heard_s = fmax(sheaf->heard_s, strand->heard_s);
        if (strand->heard && !strand->window_bytes) strand->window_bytes = FIRST_PACKETS * sheaf->packet_bytes;
    }
    return doubts;
}

static void review(Pump *pump, Net *net, Sheaf *sheaf, double now_s) {
    bool doubts = count_stalled(pump, net, sheaf, now_s) && now_s > sheaf->heard_s + TAIL_TRIPS * sheaf->trip_s;
    bool is_busy = !list_empty(&sheaf->waiting), is_wanted = is_busy || now_s < sheaf->used_s + REDIAL_S;
    for (int place = 0; place < sheaf->count; place++) {
        Connection *strand = connection_of(pump, sheaf->strands[place].handle);
        double trips = strand ? silent_trips(net, sheaf, strand, now_s) : INFINITY;
        bool has_frames = strand && strand->flight_bytes;
        is_busy |= has_frames;
        if (trips < STALL_TRIPS && needs_ping(sheaf, strand, doubts, now_s)) ping(pump, strand, now_s);
        double lost_s = fmin((trips - STALL_TRIPS) * sheaf->trip_s, now_s - sheaf->strands[place].dialled_s);
        if (!is_wanted || has_frames || lost_s < REDIAL_S) continue;
        if (strand) connection_break(pump, strand, ECONNABORTED);
        dial(pump, sheaf, place, now_s);
    }
    if (sheaf->stalled && sheaf->stalled == sheaf->count && is_wanted)
        while (may_grow(sheaf)) dial(pump, sheaf, sheaf->count++, now_s);
    while (is_mute(net, sheaf, now_s) && !list_empty(&sheaf->waiting))
        send_offer(pump, OWNER(sheaf->waiting.next, Task, line));
    net->review_s = fmin(net->review_s, now_s + fmin(is_busy ? TAIL_TRIPS * sheaf->trip_s : INFINITY, IDLE_LOOK_S));
}

/* If the peer's kernel has a frame, the peer is only late, and a copy would make it later. */
static void move_stalled_frames(Pump *pump, Run *run, double now_s) {
    EACH(node, &run->unanswered) {
        Task *task = OWNER(node, Task, unanswered);
        const Sheaf *sheaf = task->sheaf;
        if (!sheaf || task->stage == BUSY) continue;
        double trips = silent_trips(run->net, sheaf, task->connection, now_s);
        bool others_answer = sheaf->heard_s > now_s - (trips - 1) * sheaf->trip_s;
        if (trips < STALL_TRIPS || !others_answer || connection_has_delivered(task->connection)) continue;
        send_withdraw(pump, task);
        send_offer(pump, task);
    }
}

/* Whether the sheaf will see to this frame, so that Python need not hear how late it is. */
bool sheaf_minds(const Task *task, double now_s) {
    const Sheaf *sheaf = task->sheaf;
    return sheaf && now_s < fmax(sheaf->heard_s, task->first_s) + MUTE_TRIPS * sheaf->trip_s &&
           now_s < task->first_s + REDIAL_S;
}

/* Returns when it next has something to do. */
double sheaves_look(Pump *pump, Net *net, double now_s) {
    if (now_s >= fmax(net->review_s, net->rested_s)) {
        bool stalls = false;
        int strands = 0;
        net->review_s = INFINITY, net->release_s = now_s;
        for (Sheaf *sheaf = net->sheaves; sheaf; sheaf = sheaf->older) {
            if (now_s > sheaf->used_s + KEPT_WARM_S && list_empty(&sheaf->waiting)) continue;
            review(pump, net, sheaf, now_s);
            stalls |= sheaf->stalled > 0, strands += sheaf->count;
        }
        net->rested_s = now_s + fmin(strands * STRAND_REST_S, IDLE_LOOK_S);
        EACH(node, &pump->runs) {
            Run *run = OWNER(node, Run, in_pump);
            if (stalls && run->net == net && !run->stopping) move_stalled_frames(pump, run, now_s);
        }
    }
    if (now_s >= net->release_s) {
        net->release_s = INFINITY;
        for (Sheaf *sheaf = net->sheaves; sheaf; sheaf = sheaf->older) release(pump, net, sheaf, now_s);
    }
    return fmin(fmax(net->review_s, net->rested_s), net->release_s);
}
