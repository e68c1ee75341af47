/* Sends where switches hash, and nobody knows which links a connection takes.
 *
 * The paths between two ports share a *fan* of standing connections, its *strands*. A fan begins with
 * one, and gains another while all that it has meet long queues, or go unanswered. weights.c shares
 * out its frames.
 *
 * A *ping* is a bare header that the far end returns. It waits in the queues that a frame would. Where
 * links are deep, a pair's frames are too few to compare its strands, so pings go ahead of a step's
 * first. They go everywhere after some strand has died, or only towards its leaf if a host has very many
 * fans and no others have trouble. A frame waits for its strand's answer, outside the windows.
 * A frame that is late *races* pings on the other strands, and goes again if one is far quicker.
 */
#include "fans.h"

#include <errno.h>

#define AHEAD_TRIPS 0.5     /* long ones. Earlier pings are stale, and later ones hold frames up */
#define FRESH_TRIPS 2       /* for which an answer shows that its strand works */
#define QUIET_NOISES 4      /* that hosts may add to a round trip */
#define PATIENCE_TRIPS 1.5  /* long ones, and frames: a strand that is silent for longer may be dead */
#define PATIENCE_FRAMES 12
#define PATIENCE_QUIETS 3   /* the least long trip on deep links, where a queue can grow before any answer shows it */
#define ENDING_FRAMES 2     /* more in each window once all are due, or the last would leave one by one */
#define PATIENCE_LAZY 5     /* times the wait of lazy answers, and likewise before any has come */
#define HELD_PATIENCES 3    /* then a frame leaves all the same, so that its loss is noticed and repaired */
#define WIDEN_TRIPS 2       /* recent ones, between a silent fan's tries */
#define HOPELESS_TRIPS 4    /* recent ones, after which a silent fan's strand gets another hash */
#define BACK_OFF 0.4        /* of a fan's silence, until its next try: the fault is ever less likely the hash's */
#define LATE_TRIPS 2        /* recent ones, after which a frame races pings on the other strands */
#define RACE_TRIPS 2        /* of such a ping, and frames: a frame that is later still goes again */
#define RACE_FRAMES 6
#define ENDING_SHARE 0.7    /* of a recent trip, while queues drain */
#define FRESH_SHARE 0.7     /* of a late frame's wait: an older answer may be from before the queues grew */
#define CAUTION 0.1         /* that each resend adds to that wait, so that copies cannot feed a jam */
#define CAUTION_KEPT 0.995  /* with each frame that arrives */
#define SWEEP_TRIPS 6       /* long ones, ahead of a frame: time to find strands dead, and to dial others */
#define RECENT_RISE 1.5     /* the most that one trip counts for, as a slow link's say nothing of the others */
#define RECENT_TRIPS 4      /* in a running mean, which must follow queues as they drain */
#define LONG_UP 1.09        /* so one trip in ten is longer than a long one */
#define LONG_DOWN 0.99
#define DEAD_S 1.0          /* beyond its patience, after which TCP has backed off */
#define RETRY_GAP_S 0.1     /* between a host's tries of dead strands, while those fail */
#define DOUBT_GAP_S 1.0     /* between two sweeps of pings over all fans */
#define DOUBT_S 1.5         /* after one, for which pings go ahead of every frame */
#define JAM_FRAMES 12       /* and so they do on a fan that has met so long a queue */
#define DEEP_LATES 15       /* in a full queue's time. With fewer, a late frame is mostly one that TCP is repairing */
#define MOST_QUEUES 4       /* full ones: a longer delay is TCP's repair */

enum { WORKING_STRANDS = 4 };    /* more are only for when those are dead */
enum { MANY_FANS = 192 };        /* so many even out shallow links with one strand each */
enum { WARY_STRANDS = 3 };       /* of a new fan, once strands have died */
enum { WIDER_BYTES = 160 << 10, FIRST_WIDER_BYTES = 112 << 10 }; /* of queue, for each further strand */
enum { EARNED_RETRIES = 16, MOST_RETRIES = 64 }; /* for each that succeeds: a link is back */
enum { RACED_ATTEMPTS = 3 }; /* where pings pass and frames do not, only another path can help */

/* Strands */

static Connection *connect_strand(Pump *pump, Fan *fan, int place) {
    Connection *connection = connection_of(pump, fan->strands[place].handle);
    if (connection) return connection;
    uint8_t lane[LANE_BYTES];
    memcpy(lane, fan->lane, LANE_BYTES);
    lane[LANE_BYTES - 1] += (uint8_t)place;
    connection = connection_to(pump, lane);
    fan->strands[place].handle = connection->handle;
    return connection;
}

static int place_of(const Fan *fan, const Connection *connection) {
    for (int place = 0; fan && connection && place < fan->count; place++)
        if (fan->strands[place].handle == connection->handle) return place;
    return -1;
}

static void send_bare(Pump *pump, Connection *connection, Header header) {
    frame_seal(pump, header, connection_append(pump, connection, sizeof header));
    list_remove(&connection->lazy);
    connection_review(pump, connection);
}

/* Unless one is on its way. */
static void ping(Pump *pump, const Net *net, int number, int place, double now_s) {
    Strand *strand = &net->paths[number]->fan->strands[place];
    bool is_connected = connection_of(pump, strand->handle);
    if (strand->asked_s && is_connected) return;
    strand->asked_s = now_s, strand->is_unproven = !is_connected;
    Header header = {.kind = PING, .net = net->serial, .path = (uint32_t)number, .sent_s = now_s};
    send_bare(pump, connect_strand(pump, net->paths[number]->fan, place), header);
}

/* After ECONNABORTED it keeps its source port, and after ECANCELED it gets another. */
static void redial(Pump *pump, const Net *net, int number, int place, int cause, double now_s) {
    Connection *old = connection_of(pump, net->paths[number]->fan->strands[place].handle);
    if (old) connection_break(pump, old, cause);
    ping(pump, net, number, place, now_s);
}

static bool is_in_use(Pump *pump, const Connection *connection) {
    EACH(run, &pump->runs)
        EACH(node, &OWNER(run, Run, in_pump)->unanswered)
            if (connection && OWNER(node, Task, unanswered)->connection == connection) return true;
    return false;
}

/* Times */

bool fan_is_deep(const Task *task, const Path *path) {
    const Net *net = task->run->net;
    return path->fan && net->fans.are_used && !task->run->start.route.spares &&
           net->policy.full_queue_bytes > DEEP_LATES * net->policy.late_s * path->bytes_per_s;
}

static bool is_deep(const Task *task) { return fan_is_deep(task, task_path(task)); }

static double doubt_s(const Task *task) {
    const Fans *fans = &task->run->net->fans;
    return fmax(fans->doubt_s, task_path(task)->fan->leaf == fans->doubted_leaf ? fans->leaf_doubt_s : 0);
}

static bool is_in_doubt(const Task *task, double at_s) { return at_s < doubt_s(task) + DOUBT_S; }
static bool is_ending(const Run *run) { return run->due_count == run->program->send_count; }

static double quiet_trip_s(const Task *task) {
    return 2 * (task_path(task)->latency_s + fan_frame_s(task)) + QUIET_NOISES * task->run->net->noise_s;
}

static double long_trip_s(const Task *task) { return task_path(task)->fan->trips->long_s; }

static double longest_trip_s(const Net *net) {
    double longest_s = 0;
    for (int i = 0; i < HOP_CLASSES; i++) longest_s = fmax(longest_s, net->fans.trips[i].long_s);
    return longest_s;
}

static double usual_trip_s(const Task *task) { return fmax(task->run->net->usual_trip_s, quiet_trip_s(task)); }

/* Most of a host's frames may meet no queue at all. */
static double recent_trip_s(const Task *task) {
    const Fan *fan = task_path(task)->fan;
    if (!is_deep(task)) return usual_trip_s(task);
    double own_s = is_ending(task->run) ? 0 : fmin(fan->trip_s, long_trip_s(task));
    return fmax(fmax(fan->trips->recent_s, own_s), quiet_trip_s(task));
}

/* By which hosts may hold up an answer. */
static double slack_s(const Pump *pump, const Task *task) {
    const Net *net = task->run->net;
    bool is_lazy = task->run->start.flags & (TINY | LAZY) || !long_trip_s(task);
    return net->policy.late_s + is_lazy * PATIENCE_LAZY * pump->limits.lazy_s;
}

static double patience_s(const Pump *pump, const Task *task) {
    double trip_s = fmax(long_trip_s(task), usual_trip_s(task));
    if (is_deep(task)) trip_s = fmax(trip_s, PATIENCE_QUIETS * quiet_trip_s(task));
    return PATIENCE_TRIPS * trip_s + PATIENCE_FRAMES * fan_frame_s(task) + slack_s(pump, task);
}

static bool may_race(const Task *task) {
    return task->attempts <= RACED_ATTEMPTS && task_path(task)->lane_count == 1 && is_deep(task);
}

/* From when a frame's rivals are asked. Once all frames are due, the step waits for nothing else. */
static double late_s(const Pump *pump, const Task *task) {
    double trip_s = is_ending(task->run) ? fmax(quiet_trip_s(task), ENDING_SHARE * recent_trip_s(task)) : recent_trip_s(task);
    return fmin(may_race(task) ? LATE_TRIPS * trip_s + slack_s(pump, task) : INFINITY, patience_s(pump, task));
}

/* And from when it has lost to this one. */
static double beaten_s(const Pump *pump, const Task *task, const Strand *winner) {
    double trip_s = RACE_TRIPS * winner->trip_s;
    return fmin((trip_s + RACE_FRAMES * fan_frame_s(task)) * (1 + task->run->net->fans.caution) + slack_s(pump, task), patience_s(pump, task));
}

/* Asking */

static void await_answer(const Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    if (!fan->silent_s) /* its first answer follows a handshake */
        fan->silent_s = now_s, fan->widen_s = now_s + WIDEN_TRIPS * recent_trip_s(task) * (fan->heard_s ? 1 : 1.5);
}

/* Pings the strands that have weight, and so many of the others in turn. False if all owe answers. */
static bool ask(Pump *pump, const Task *task, int rivals, double now_s) {
    Fan *fan = task_path(task)->fan;
    bool has_asked = false;
    await_answer(task, now_s);
    for (int turn = 1, first = fan->rival; turn <= fan->count; turn++) {
        int place = (first + turn) % fan->count;
        bool is_idle = fan->strands[place].weight < 0.8 / STRANDS;
        if (fan->strands[place].asked_s || (is_idle && rivals-- <= 0)) continue;
        if (is_idle) fan->rival = (uint8_t)place;
        ping(pump, task->run->net, task->path, place, now_s), has_asked = true;
    }
    return has_asked;
}

static void sweep(Pump *pump, const Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    bool was_answering = !fan->silent_s;
    if (!fan->heard_s && doubt_s(task)) fan->count = (uint8_t)fmax(fan->count, WARY_STRANDS);
    fan->swept_s = now_s;
    if (!ask(pump, task, WARY_STRANDS - 1, now_s) && was_answering) fan->widen_s = now_s;
}

static void scout(Pump *pump, const Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    weights_prepare(task, now_s);
    fan->scouted_run = task->run->serial, fan->scouted_s = now_s;
    ask(pump, task, 1, now_s);
}

static bool needs_scouts(const Task *task) {
    const Fan *fan = task_path(task)->fan;
    if (!fan || task->run->start.route.spares) return false;
    if (!fan->heard_s || is_in_doubt(task, fan->scouted_s)) return true;
    for (const Strand *strand = fan->strands; strand < fan->strands + fan->count; strand++)
        if (strand->delay_s > JAM_FRAMES * fan_frame_s(task) && !strand->asked_s) return true;
    return fan->count > 1 && fan->scouted_run != task->run->serial;
}

static bool needs_sweep(const Task *task) {
    const Fan *fan = task_path(task)->fan;
    return fan && fan->swept_s < doubt_s(task);
}

/* Then its host is late, and no other strand would be answered sooner. */
static bool has_delivered(Pump *pump, const Fan *fan) {
    for (const Strand *strand = fan->strands; strand < fan->strands + fan->count; strand++) {
        Connection *connection = strand->asked_s ? connection_of(pump, strand->handle) : NULL;
        if (connection && connection_has_delivered(connection)) return true;
    }
    return false;
}

/* A silent fan asks its other strands, then new ones, and at last draws its strands afresh. */
static void widen(Pump *pump, const Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    Net *net = task->run->net;
    int number = task->path; /* a break frees windows, so the task may leave for a spare path with no fan */
    double silent_s = now_s - fan->silent_s, wait_s = patience_s(pump, task);
    if (is_deep(task)) wait_s = fmin(wait_s, HOPELESS_TRIPS * recent_trip_s(task) + slack_s(pump, task));
    bool is_late = silent_s >= wait_s;
    bool is_host_late = has_delivered(pump, fan);
    int others = 0;
    fan->widen_s = now_s + fmax(WIDEN_TRIPS * recent_trip_s(task), BACK_OFF * silent_s);
    for (int place = 0; place < fan->count; place++) {
        double asked_s = fan->strands[place].asked_s;
        bool is_hopeless = is_late && !is_host_late && fan->count == STRANDS && asked_s && now_s > asked_s + wait_s;
        others += !asked_s;
        if (is_hopeless && place != fan->latest && !is_in_use(pump, connection_of(pump, fan->strands[place].handle))) redial(pump, net, number, place, ECANCELED, now_s);
        else ping(pump, net, number, place, now_s);
    }
    int more = is_host_late ? 0 : is_late ? STRANDS : is_deep(task) ? WARY_STRANDS - !is_in_doubt(task, now_s) - others : !others && fan->count < WORKING_STRANDS;
    while (more-- > 0 && fan->count < STRANDS) ping(pump, net, number, fan->count++, now_s);
}

/* Only its dead strands can show a fan that their link is back. */
static void retry(Pump *pump, const Task *task, double now_s) {
    int number = task->path;
    Fans *fans = &task->run->net->fans;
    Fan *fan = task_path(task)->fan;
    for (int place = 0; place < fan->count && (fans->retries || now_s > fans->retry_s); place++) {
        Strand *strand = &fan->strands[place];
        if (!strand->asked_s || fan->heard_s < strand->asked_s) continue;
        if (now_s < strand->asked_s + DEAD_S + patience_s(pump, task)) continue;
        if (fans->retries) fans->retries--;
        else fans->retry_s = now_s + RETRY_GAP_S;
        redial(pump, task->run->net, number, place, ECONNABORTED, now_s);
        strand->is_retried = true;
    }
}

/* Sending */

static bool is_ready(const Task *task, double now_s) {
    const Fan *fan = task_path(task)->fan;
    int place = weights_peek(task, now_s);
    return place >= 0 && (!fan->strands[place].asked_s || now_s < fan->strands[place].measured_s + FRESH_TRIPS * fan->trip_s);
}

double fan_further_bytes(const Task *task) {
    bool is_last = is_ending(task->run) && fan_is_deep(task, task->run->net->paths[task->own]);
    return is_last ? ENDING_FRAMES * row_of(task)->length : 0;
}

static bool is_scouted(const Run *run) { return run->net->fans.are_used && !(run->start.flags & (TINY | URGENT)); }

bool fan_holds(Pump *pump, Task *task) {
    Net *net = task->run->net;
    Fan *fan = task_path(task)->fan;
    if (!is_scouted(task->run) || task->attempts || task->gave_up || task->tied || !fan) return false;
    double now_s = clock_s(pump);
    if (needs_sweep(task)) sweep(pump, task, now_s);
    if (fan->heard_s && task->stage != WAITING && weights_peek(task, now_s) >= 0) return false;
    if (needs_scouts(task) && now_s > fan->scouted_s + FRESH_TRIPS * long_trip_s(task)) scout(pump, task, now_s);
    if (is_ready(task, now_s)) return false;
    /* A step's first frames will meet no queue, and the links are idle until they leave. */
    bool is_first = now_s > net->links[task_path(task)->links[0]]->crossed_s + patience_s(pump, task);
    /* A far path's link would idle for as long, and then get all of those frames at once. */
    bool goes_ahead = is_first || (fan_is_far(task) && !is_in_doubt(task, now_s));
    if (goes_ahead && weights_peek(task, now_s) >= 0) return false;
    await_answer(task, now_s);
    task->is_held = true, task->stage = BLOCKED, task->queued_s = net->fans.held_s = now_s;
    list_put(&net->fans.held, &task->line);
    return true;
}

Connection *fan_take(Pump *pump, Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    if (task->attempts > 1 && needs_sweep(task)) sweep(pump, task, now_s);
    int place = weights_take(task, now_s);
    int winner = task->attempts > 1 && is_deep(task) ? weights_winner(fan, now_s - patience_s(pump, task)) : -1;
    if (winner >= 0) place = winner;
    if (place >= 0) fan->latest = (uint8_t)place;
    if (fan->strands[fan->latest].asked_s) ping(pump, task->run->net, task->path, fan->latest, now_s);
    task->run->fan_s = fmin(task->run->fan_s, now_s + late_s(pump, task));
    return connect_strand(pump, fan, fan->latest);
}

/* Hearing */

static void sweep_again(Pump *pump) {
    EACH(node, &pump->runs) OWNER(node, Run, in_pump)->swept_count = OWNER(node, Run, in_pump)->due_count;
}

/* After a frame for this leaf has lost a race. One leaf's dead link costs every host some frames, and
 * if each then pinged very many fans, they would all be late.
 */
static void doubt(Pump *pump, Fans *fans, int leaf, bool is_sure, double now_s) {
    if (leaf != fans->beaten_leaf) fans->elsewhere_s = fans->beaten_s;
    fans->beaten_leaf = leaf, fans->beaten_s = now_s;
    if (!is_sure || now_s < fans->doubt_s + DOUBT_GAP_S) return;
    if (fans->newest->number < MANY_FANS || (fans->elsewhere_s && now_s < fans->elsewhere_s + DOUBT_GAP_S)) fans->doubt_s = now_s;
    else if (leaf == fans->doubted_leaf && now_s < fans->leaf_doubt_s + DOUBT_GAP_S) return;
    else fans->doubted_leaf = leaf, fans->leaf_doubt_s = now_s;
    sweep_again(pump);
}

static void measure(Net *net, const Header *answer, Strand *strand, double now_s) {
    const Path *path = net->paths[answer->path];
    Fan *fan = path->fan;
    double trip_s = now_s - answer->sent_s, delay_s = path->delay_s;
    double *long_s = &fan->trips->long_s, *recent_s = &fan->trips->recent_s;
    if (answer->kind == PONG && strand->is_unproven) /* it waited for a handshake */
        trip_s /= 2, delay_s = trip_s / 2 - path->latency_s;
    else if (answer->kind == PONG)
        delay_s = answer->received_s - answer->sent_s - path->latency_s - net->floors[path->host].there_s;
    *long_s = *long_s > 0 ? *long_s * (trip_s > *long_s ? LONG_UP : LONG_DOWN) : trip_s;
    *recent_s = *recent_s > 0 ? *recent_s + (fmin(trip_s, RECENT_RISE * *recent_s) - *recent_s) / RECENT_TRIPS : trip_s;
    strand->delay_s = (float)fmin(fmax(delay_s, 0), MOST_QUEUES * net->policy.full_queue_bytes / path->bytes_per_s);
    strand->measured_s = answer->sent_s, strand->trip_s = (float)trip_s;
    if (answer->kind != PONG) net->fans.caution *= CAUTION_KEPT;
    if (answer->sent_s > fan->heard_s) fan->heard_s = answer->sent_s, fan->trip_s = trip_s, fan->delay_s = strand->delay_s;
}

static bool is_crowded(const Net *net, const Path *path, double now_s) {
    const Fan *fan = path->fan;
    bool is_shallow = net->policy.full_queue_bytes <= DEEP_LATES * net->policy.late_s * path->bytes_per_s;
    if (is_shallow && net->fans.newest->number >= MANY_FANS) return false;
    double least_s = INFINITY;
    int working = 0;
    for (const Strand *strand = fan->strands; strand < fan->strands + fan->count; strand++) {
        if (strand->asked_s && (strand->is_retried || now_s > strand->asked_s + 2 * FRESH_TRIPS * fan->trips->long_s)) continue;
        working++, least_s = fmin(least_s, strand->delay_s);
    }
    double queue_bytes = (least_s - net->noise_s) * path->bytes_per_s;
    return fan->count < STRANDS && working < WORKING_STRANDS && queue_bytes > FIRST_WIDER_BYTES + (working - 1) * WIDER_BYTES;
}

void fan_answer(Pump *pump, Connection *from, Header ping, double arrived_s) {
    Header pong = {.kind = PONG, .net = ping.net, .path = ping.path, .sent_s = ping.sent_s, .received_s = arrived_s};
    if (!from->dead) send_bare(pump, from, pong);
}

void fan_hear(Pump *pump, const Connection *from, const Header *answer) {
    Net *net = net_of(pump, answer->net);
    Fan *fan = net && answer->path < (uint32_t)net->path_count ? net->paths[answer->path]->fan : NULL;
    int place = place_of(fan, from);
    if (place < 0) return;
    double now_s = clock_s(pump);
    Strand *strand = &fan->strands[place];
    bool tells_delay = answer->kind != REFUSAL && !answer->tiny && !answer->waited;
    if (tells_delay) measure(net, answer, strand, now_s);
    if (answer->kind == PONG) weights_compare(fan, place);
    if (answer->sent_s >= fan->silent_s) fan->silent_s = 0;
    if (strand->is_retried) {
        net->fans.retries = LESSER(net->fans.retries + EARNED_RETRIES, MOST_RETRIES);
        weights_restore(fan, place);
        sweep_again(pump);
    }
    if (answer->sent_s >= strand->asked_s)
        strand->asked_s = strand->lost_weight = 0, strand->is_unproven = strand->is_beaten = strand->is_retried = false;
    if (fan->is_racing)
        EACH(node, &pump->runs) OWNER(node, Run, in_pump)->fan_s = now_s;
    fan->is_racing = false;
    if (tells_delay && is_crowded(net, net->paths[answer->path], now_s)) ping(pump, net, (int)answer->path, fan->count++, now_s);
    if (!list_empty(&net->fans.held)) net->fans.held_s = now_s;
}

/* By the clock. Each returns when it next has work. */

/* Frames that are not yet due need not wait while their strands are found dead, or alive again. */
static void look_far_ahead(Pump *pump, Run *run, double now_s) {
    double reached_s = run_position_s(run, now_s + SWEEP_TRIPS * longest_trip_s(run->net));
    for (; is_scouted(run) && run->swept_count < run->program->send_count; run->swept_count++) {
        const Task *task = &run->tasks[run->swept_count];
        if (row_of(task)->due_s > reached_s) return;
        if (task->stage != WAITING || (run->is_long && run->net->paths[task->own]->sheaf)) continue;
        if (needs_sweep(task)) sweep(pump, task, now_s);
        if (task_path(task)->fan && run->net->fans.retries) retry(pump, task, now_s);
    }
}

static double look_ahead(Pump *pump, Run *run, double now_s) {
    double ahead_s = AHEAD_TRIPS * longest_trip_s(run->net), reached_s = run_position_s(run, now_s + ahead_s);
    for (; is_scouted(run) && run->scouted_count < run->program->send_count; run->scouted_count++) {
        const Task *task = &run->tasks[run->scouted_count];
        const Fan *fan = task_path(task)->fan;
        double due_s = row_of(task)->due_s;
        if (due_s > reached_s) { /* a little late, so that several leave with one wake-up */
            bool is_awaited = (needs_scouts(task) || needs_sweep(task)) && due_s <= run->start.limit_s;
            return is_awaited ? now_s + ahead_s / 8 + (due_s - reached_s) / run->start.speed : INFINITY;
        }
        if (fan) retry(pump, task, now_s);
        if (run->is_long && run->net->paths[task->own]->sheaf) continue;
        if (task->stage == WAITING && fan && fan->silent_s && now_s >= fan->widen_s) widen(pump, task, now_s);
        if (task->stage == WAITING && needs_scouts(task) && now_s > fan->scouted_s + fan->trip_s / 2) scout(pump, task, now_s);
    }
    return INFINITY;
}

static double look_at_held(Pump *pump, Fans *fans, double now_s) {
    if (now_s < fans->held_s) return fans->held_s;
    fans->held_s = INFINITY;
    EACH(node, &fans->held) {
        Task *task = OWNER(node, Task, line);
        Fan *fan = task_path(task)->fan;
        double until_s = task->queued_s + HELD_PATIENCES * patience_s(pump, task);
        if (now_s >= until_s || is_ready(task, now_s)) {
            task->gave_up = now_s >= until_s;
            send_offer(pump, task);
            continue;
        }
        if (fan->silent_s && now_s >= fan->widen_s) widen(pump, task, now_s);
        double soon_s = now_s + fmax(2 * fan_frame_s(task), task->run->net->policy.grain_s);
        fans->held_s = fmin(fans->held_s, fmin(fan->silent_s ? fan->widen_s : soon_s, until_s));
    }
    return fans->held_s;
}

void fan_abandon(Pump *pump, const Net *net, int number, uint64_t handle) {
    const Connection *old = connection_of(pump, handle);
    int place = place_of(net->paths[number]->fan, old);
    if (place >= 0 && !is_in_use(pump, old) && !connection_has_delivered(old))
        redial(pump, net, number, place, ECONNABORTED, clock_s(pump));
}

/* A frame leaves a silent strand only once another has answered, and so shown that its peer lives. */
static double look_at_sent(Pump *pump, Task *task, double now_s) {
    Net *net = task->run->net;
    Fan *fan = task_path(task)->fan;
    int place = place_of(fan, task->connection);
    if (place < 0) return INFINITY;
    double since_s = fmax(task->queued_s, may_race(task) ? 0 : task->connection->heard_s), waited_s = now_s - since_s;
    double wait_s = patience_s(pump, task), asking_s = late_s(pump, task);
    if (waited_s < asking_s) return since_s + asking_s;
    ping(pump, net, task->path, place, now_s);
    fan->strands[place].asked_s = fmin(fan->strands[place].asked_s, since_s);
    int winner = may_race(task) ? weights_winner(fan, now_s - waited_s * FRESH_SHARE) : -1;
    bool has_rival = winner >= 0 && winner != place && !connection_has_delivered(task->connection);
    double losing_s = has_rival ? beaten_s(pump, task, &fan->strands[winner]) : wait_s;
    bool is_beaten = fan->heard_s > since_s && task->stage != BUSY && waited_s >= losing_s;
    if (is_beaten) fan->strands[place].is_beaten = true;
    if (is_beaten && (has_rival || weights_peek(task, now_s) >= 0)) {
        bool is_sure = now_s < net->fans.beaten_s + long_trip_s(task) || waited_s >= wait_s;
        if (!is_ending(task->run) || waited_s >= wait_s) doubt(pump, &net->fans, fan->leaf, is_sure, now_s);
        net->fans.caution += CAUTION;
        bool was_deep = is_deep(task);
        uint64_t old = task->connection->handle;
        int number = task->path;
        send_withdraw(pump, task);
        send_offer(pump, task);
        if (was_deep) fan_abandon(pump, net, number, old);
        return INFINITY;
    }
    double gap_s = fmax(asking_s / 2, waited_s / 4);
    if (now_s > fan->swept_s + gap_s) sweep(pump, task, now_s);
    if (waited_s > 2 * asking_s && fan->trip_s > asking_s) await_answer(task, since_s); /* all are slow */
    if (fan->silent_s && now_s >= fan->widen_s) widen(pump, task, now_s);
    fan->is_racing = true;
    double next_s = has_rival && waited_s < losing_s ? fmin(since_s + losing_s, now_s + gap_s) : now_s + gap_s;
    return fan->silent_s ? fmin(fan->widen_s, next_s) : next_s;
}

double fan_look(Pump *pump, Run *run, double now_s) {
    if (run->stopping || !run->net->fans.newest || (run->net->sprays && list_empty(&run->net->fans.held))) return INFINITY;
    look_far_ahead(pump, run, now_s);
    double next_s = look_ahead(pump, run, now_s);
    next_s = fmin(next_s, look_at_held(pump, &run->net->fans, now_s));
    if (now_s >= run->fan_s) {
        run->fan_s = INFINITY;
        EACH(node, &run->unanswered) {
            double due_s = look_at_sent(pump, OWNER(node, Task, unanswered), now_s);
            run->fan_s = fmin(run->fan_s, fmax(due_s, now_s + run->net->policy.grain_s));
        }
    }
    return fmin(next_s, run->fan_s);
}

/* With so many strands silent, a port or a leaf is at fault. Only Python can leave those. */
int fans_unanswered(Run *run, double now_s, Unanswered *frames, int most) {
    int count = 0;
    EACH(node, &run->net->fans.held) {
        const Task *task = OWNER(node, Task, line);
        const Path *path = task_path(task);
        double silent_s = now_s - fmax(path->fan->silent_s, task->queued_s);
        bool is_mute = path->fan->silent_s && path->fan->count == STRANDS && silent_s > LATE_TRIPS * recent_trip_s(task);
        if (task->run != run || !is_mute || count == most) continue;
        frames[count++] = (Unanswered){
            .row = (int32_t)(task - run->tasks),
            .path = task->path,
            .attempts = 1,
            .age_s = (float)silent_s,
            .path_idle_s = (float)(now_s - path->heard_s),
        };
    }
    return count;
}

/* Making */

static Fan *new_fan(Net *net, const Path *path, int first_stripe, int leaf) {
    Fan *fan = zeroed(sizeof(Fan));
    *fan = (Fan){.older = net->fans.newest, .leaf = leaf, .count = 1, .strands[0].weight = 1};
    fan->trips = &net->fans.trips[LESSER(path->link_count, HOP_CLASSES - 1)];
    memcpy(fan->lane, path->lanes, LANE_BYTES);
    fan->lane[LANE_BYTES - 1] = (uint8_t)first_stripe;
    uint64_t mixed = 1; /* fans with one phase would all move their frames at once */
    for (int i = 0; i < LANE_BYTES; i++) mixed = (mixed ^ mixed >> 29 ^ fan->lane[i]) * 0x9E3779B97F4A7C15u;
    fan->phase = (double)(mixed >> 11) * 0x1p-53;
    fan->number = fan->older ? fan->older->number + 1 : 0;
    return net->fans.newest = fan;
}

int pump_net_fan(Pump *pump, Net *net, int number, int like, int first_stripe, int leaf) {
    lock(pump);
    bool fit = number >= 0 && number < net->path_count && like >= 0 && like < net->path_count;
    if (fit && !net->paths[like]->fan) net->paths[like]->fan = new_fan(net, net->paths[like], first_stripe, leaf);
    if (fit && !net->paths[number]->fan) net->paths[number]->fan = net->paths[like]->fan;
    unlock(pump);
    return fit;
}

void pump_net_blind(Pump *pump, Net *net, int is_blind) {
    lock(pump);
    net->fans.are_used = is_blind;
    unlock(pump);
}

void fans_free(Net *net) {
    for (Fan *fan; (fan = net->fans.newest); free(fan)) net->fans.newest = fan->older;
}
