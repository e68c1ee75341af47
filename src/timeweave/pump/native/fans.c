#include "internal.h"
#include <errno.h>
#define X(name, usual) ({ static double v = NAN; if (isnan(v)) v = getenv("X_" #name) ? atof(getenv("X_" #name)) : usual; v; })

enum { STRANDS = 8 };

typedef struct {
    uint64_t handle;
    double asked_s; /* of the ping that it has yet to answer; 0 for none */
    double measured_s;
    float delay_s, weight;
    bool is_retried;
} Strand;

struct Fan {
    Fan *older;
    uint8_t lane[LANE_BYTES];
    uint8_t count, best, rival, asks;
    double polled_s, next_s, answered_s;
    double used_s, scouted_s, heard_s, trip_s, delay_s, draw, first_draw, slow_gain;
    uint32_t run, takes;
    Strand strands[STRANDS];
};

int pump_net_fan(Pump *pump, Net *net, int number, int like, int first_stripe) {
    lock(pump);
    bool fit = number >= 0 && number < net->path_count && like >= 0 && like < net->path_count;
    if (fit && !net->paths[like]->fan) {
        Fan *fan = net->paths[like]->fan = zeroed(sizeof(Fan));
        *fan = (Fan){.older = net->fans, .count = 1, .answered_s = -INFINITY, .strands[0].weight = 1};
        uint64_t mix = 1; for (int i = 0; i < LANE_BYTES; i++) mix = (mix ^ mix >> 29 ^ net->paths[like]->lanes[i]) * 0x9E3779B97F4A7C15u;
        fan->first_draw = (double)(mix >> 11) * 0x1p-53;
        memcpy(fan->lane, net->paths[like]->lanes, LANE_BYTES);
        fan->lane[LANE_BYTES - 1] = (uint8_t)first_stripe;
        net->fans = fan;
    }
    if (fit) net->paths[number]->fan = net->paths[like]->fan;
    unlock(pump);
    return fit;
}

void pump_net_blind(Pump *pump, Net *net, int is_blind) {
    lock(pump);
    net->is_blind = is_blind;
    unlock(pump);
}

void fans_free(Net *net) {
    for (Fan *fan; (fan = net->fans); free(fan)) net->fans = fan->older;
}

static Path *path_of(const Task *task) { return task->run->net->paths[task->path]; }

static Connection *connection_for(Pump *pump, Fan *fan, int place) {
    Strand *strand = &fan->strands[place];
    Connection *connection = connection_of(pump, strand->handle);
    if (connection) return connection;
    uint8_t lane[LANE_BYTES];
    memcpy(lane, fan->lane, LANE_BYTES);
    lane[LANE_BYTES - 1] += (uint8_t)place;
    connection = connection_to(pump, lane);
    strand->handle = connection->handle, strand->asked_s = 0;
    return connection;
}

static int place_of(const Fan *fan, const Connection *connection) {
    for (int place = 0; place < fan->count; place++)
        if (fan->strands[place].handle == connection->handle) return place;
    return -1;
}

static void ping(Pump *pump, const Net *net, int number, int place, double now_s) {
    Fan *fan = net->paths[number]->fan;
    Connection *connection = connection_for(pump, fan, place);
    if (fan->strands[place].asked_s) return;
    Header header = {.kind = PING, .net = net->serial, .path = (uint32_t)number, .sent_s = now_s};
    frame_seal(pump, header, connection_append(pump, connection, sizeof header));
    connection_review(pump, connection);
    fan->strands[place].asked_s = now_s;
}

static void redial(Pump *pump, const Task *task, int place, int cause, double now_s) {
    Fan *fan = path_of(task)->fan;
    Connection *old = connection_of(pump, fan->strands[place].handle);
    if (old) connection_break(pump, old, cause);
    ping(pump, task->run->net, task->path, place, now_s);
}

static double frame_s(const Task *task) { return fmax(row_of(task)->length, 32 << 10) / path_of(task)->bytes_per_s; }

static double quiet_trip_s(const Task *task) { return 2 * path_of(task)->latency_s + X(NOISE,4) * task->run->net->noise_s; }

static double patience_s(const Pump *pump, const Task *task) {
    const Net *net = task->run->net;
    double trip_s = fmax(net->long_trip_s, quiet_trip_s(task));
    bool lazy = task->run->start.flags & (TINY | LAZY) || !net->usual_trip_s;
    return X(PT,1.5) * trip_s + X(PF,12) * frame_s(task) + net->policy.late_s + lazy * 5 * pump->limits.lazy_s;
}

static double trip_s(const Task *task) { return fmax(task->run->net->usual_trip_s, quiet_trip_s(task) + 2 * frame_s(task)); }

/* Nothing has answered in time: ask all that owe no answer, or else more. */
static void widen(Pump *pump, const Task *task, double now_s) {
    Net *net = task->run->net;
    Fan *fan = path_of(task)->fan;
    int asked = 0, oldest = 0;
    for (int place = 0; place < fan->count; place++) {
        asked += !fan->strands[place].asked_s;
        ping(pump, net, task->path, place, now_s);
        if (fan->strands[place].asked_s < fan->strands[oldest].asked_s) oldest = place;
    }
    double waited_s = now_s - fan->polled_s;
    bool is_late = waited_s >= patience_s(pump, task);
    fan->next_s = now_s + fmax(X(GAP,1.5) * trip_s(task), waited_s / 4);
    if (asked && !is_late) return;
    if (fan->count == STRANDS && is_late && now_s > fan->strands[oldest].asked_s + 2 * patience_s(pump, task) + X(RD,0.0)) redial(pump, task, oldest, ECANCELED, now_s);
    for (int more = is_late ? fan->count : fan->count < X(WIDTH,4); more && fan->count < STRANDS; more--) ping(pump, net, task->path, fan->count++, now_s);
}

static void retry(Pump *pump, const Task *task, double now_s) {
    Net *net = task->run->net;
    Fan *fan = path_of(task)->fan;
    for (int place = 0; place < fan->count && (net->retries || now_s > net->retry_s); place++) {
        double asked_s = fan->strands[place].asked_s;
        if (!asked_s || place == fan->best || fan->answered_s < asked_s || now_s < asked_s + 1 + 4 * patience_s(pump, task)) continue;
        if (net->retries) net->retries--;
        else net->retry_s = now_s + X(RETRY,0.25);
        redial(pump, task, place, ECONNABORTED, now_s);
        fan->strands[place].is_retried = true;
    }
}

static double beyond(double value, double band) { return value - fmax(fmin(value, band), -band); }
typedef struct { double gains[STRANDS], changes[STRANDS]; int place; } Choice;

static Choice choose(const Task *task, double now_s) {
    const Fan *fan = path_of(task)->fan;
    Choice choice = {.place = -1};
    double delays_s[STRANDS], shares[STRANDS], gain = 0, mean_s = 0, total = 0, unit_s = frame_s(task);
    for (int i = 0; i < fan->count; i++) {
        const Strand *strand = &fan->strands[i];
        double since_s = strand->measured_s;
        delays_s[i] = strand->delay_s;
        if (strand->asked_s) {
            double behind_s = now_s - strand->asked_s - fan->trip_s;
            if (!since_s || strand->is_retried || behind_s > X(OT,2) * fan->trip_s + 8 * unit_s) continue;
            if (fan->heard_s >= strand->asked_s && since_s < strand->asked_s - fan->trip_s) delays_s[i] = fan->delay_s + behind_s, since_s = strand->asked_s;
        }
        gain += choice.gains[i] = 1 / (now_s - since_s + X(LAG,4) * unit_s);
        mean_s += choice.gains[i] * delays_s[i];
    }
    if (!gain) return choice;
    for (int i = 0; i < fan->count; i++) {
        choice.changes[i] = X(K,3) * choice.gains[i] * beyond(mean_s / gain - delays_s[i], task->run->start.route.spares ? 0 : X(BAND,5) * unit_s) + 1e-6 * choice.gains[i] / gain;
        total += shares[i] = choice.gains[i] ? fmax(fan->strands[i].weight + choice.changes[i], 0) : 0;
    }
    double left = (task->run->serial > fan->run ? fan->first_draw : fan->draw) * total;
    for (int i = 0; i < fan->count && left >= 0; left -= shares[i++])
        if (shares[i]) choice.place = i;
    return choice;
}

Connection *fan_take(Pump *pump, Task *task, double now_s) {
    Fan *fan = path_of(task)->fan;
    retry(pump, task, now_s);
    Choice choice = choose(task, now_s);
    double gap_s = now_s - fan->used_s, total = 0;
    for (int i = 0; i < fan->count && choice.place >= 0; i++) {
        Strand *strand = &fan->strands[i];
        double kept = fmin(gap_s * (choice.gains[i] ? choice.gains[i] : 1 / trip_s(task)) * X(I,0.25), X(IM,0.5));
        total += strand->weight = (float)fmax(strand->weight + kept * (choice.gains[i] ? choice.changes[i] : -strand->weight), 1e-6);
    }
    for (int i = 0; i < fan->count && total; i++) fan->strands[i].weight /= (float)total;
    if (task->run->serial > fan->run) fan->run = task->run->serial, fan->draw = fan->first_draw, fan->takes = 0;
    fan->takes++;
    fan->used_s = now_s, fan->draw = fmod(fan->draw + 0.6180339887, 1);
    if (choice.place >= 0) fan->best = (uint8_t)choice.place;
    task->run->fan_s = fmin(task->run->fan_s, now_s + patience_s(pump, task));
    return connection_for(pump, fan, fan->best);
}

static void scout(Pump *pump, const Task *task, double now_s) {
    const Net *net = task->run->net;
    Fan *fan = path_of(task)->fan;
    double speed = task->run->start.speed;
    fan->slow_gain = X(C,1) * fmin((now_s - fan->scouted_s) * speed, 1) * speed;
    if (task->run->serial > fan->run) fan->slow_gain = X(C,1) * speed / fmax(fan->takes, 1);
    fan->scouted_s = now_s;
    if (!fan->polled_s) fan->polled_s = now_s, fan->next_s = now_s + X(GAP,1.5) * trip_s(task) * (fan->heard_s ? 1 : 2);
    int rivals = 0, first = fan->rival;
    for (int turn = 1; turn <= fan->count; turn++) {
        int place = (first + turn) % fan->count;
        if (fan->strands[place].asked_s) continue;
        if (fan->strands[place].weight < 0.1) {
            if (rivals++ >= X(RIVALS,1)) continue;
            fan->rival = (uint8_t)place;
        }
        ping(pump, net, task->path, place, now_s);
    }
}

static bool is_ready(const Task *task, double now_s) {
    const Fan *fan = path_of(task)->fan;
    int place = choose(task, now_s).place;
    if (place < 0) return false;
    const Strand *strand = &fan->strands[place];
    return !strand->asked_s || X(NOHOLD,0) || now_s < strand->measured_s + X(FRESH,2) * fan->trip_s;
}

bool fan_holds(Pump *pump, Task *task) {
    Run *run = task->run;
    Fan *fan = run->net->paths[task->own]->fan;
    if (!fan || !run->net->is_blind || task->stage != WAITING || task->tied || run->start.flags & (TINY | URGENT)) return false;
    if (run->start.route.spares && !X(POLL,0)) return false;
    double now_s = clock_s(pump);
    task->path = task->own;
    if (now_s > fan->scouted_s + 2 * run->net->long_trip_s) scout(pump, task, now_s);
    if (is_ready(task, now_s)) return false;
    if (X(LEAD,1) && fan->heard_s && now_s > run->net->links[path_of(task)->links[0]].crossed_s + patience_s(pump, task)) return false;
    task->stage = BLOCKED, task->queued_s = now_s;
    list_put(&run->net->polling, &task->line);
    run->net->poll_s = fmin(run->net->poll_s, fan->polled_s ? fan->next_s : now_s);
    return true;
}

static double look_at_held(Pump *pump, Net *net, double now_s) {
    if (now_s < net->poll_s) return net->poll_s;
    net->poll_s = INFINITY;
    EACH(node, &net->polling) {
        Task *task = OWNER(node, Task, line);
        Fan *fan = path_of(task)->fan;
        if (is_ready(task, now_s) || now_s > task->queued_s + X(HOLD,3) * patience_s(pump, task)) {
            send_offer(pump, task);
            continue;
        }
        if (fan->polled_s && now_s >= fan->next_s) widen(pump, task, now_s);
        net->poll_s = fmin(net->poll_s, fan->polled_s ? fan->next_s : now_s + 2 * frame_s(task));
    }
    return net->poll_s;
}

static double look_ahead(Pump *pump, Run *run, double now_s) {
    if (run->start.flags & (TINY | URGENT) || (run->start.route.spares && !X(POLL,0)) || X(SPRAY,0) || !(run->start.speed > 0)) return INFINITY;
    double ahead_s = X(AHEAD,0.5) * run->net->long_trip_s, reached_s = run_position_s(run, now_s + ahead_s);
    if (run->scouted_count < run->due_count) run->scouted_count = run->due_count;
    for (; run->scouted_count < run->program->send_count; run->scouted_count++) {
        const Task *task = &run->tasks[run->scouted_count];
        if (row_of(task)->due_s > run->start.limit_s) break;
        if (row_of(task)->due_s > reached_s) return now_s + ahead_s / 8 + (row_of(task)->due_s - reached_s) / run->start.speed;
        Fan *fan = path_of(task)->fan;
        if (fan && now_s > fan->scouted_s + X(AGAIN,0.5) * fan->trip_s) scout(pump, task, now_s);
    }
    return INFINITY;
}

static void measure(Pump *pump, Net *net, const Header *answer, int place, double now_s) {
    Path *path = net->paths[answer->path];
    Fan *fan = path->fan;
    Strand *strand = &fan->strands[place];
    double trip_s = now_s - answer->sent_s;
    double delay_s = answer->kind == PONG ? answer->received_s - answer->sent_s - path->latency_s - net->floors[path->host].there_s : path->delay_s;
    if (answer->kind == PONG && (!strand->measured_s || strand->is_retried)) delay_s = (trip_s / 2 - 2 * path->latency_s) / 2, trip_s /= 2;
    net->long_trip_s = net->long_trip_s ? net->long_trip_s * (trip_s > net->long_trip_s ? 1.09 : 0.99) : trip_s;
    strand->delay_s = (float)fmin(fmax(delay_s, 0), X(CAP,4) * net->policy.full_queue_bytes / path->bytes_per_s), strand->measured_s = answer->sent_s;
    if (answer->sent_s > fan->heard_s) fan->heard_s = answer->sent_s, fan->trip_s = trip_s, fan->delay_s = strand->delay_s;
    if (answer->sent_s >= fan->polled_s) fan->polled_s = 0;
    for (int i = 0; i < fan->count && answer->kind == PONG; i++) {
        Strand *other = &fan->strands[i];
        if (i == place || other->measured_s != strand->measured_s) continue;
        float moved = (float)fmax(fmin(fan->slow_gain * (strand->delay_s - other->delay_s), strand->weight), -other->weight);
        strand->weight -= moved, other->weight += moved;
    }
    double least_s = INFINITY;
    int sound = 0;
    for (int i = 0; i < fan->count; i++) {
        Strand *other = &fan->strands[i];
        if (other->asked_s && i != place && (other->is_retried || now_s > other->asked_s + 4 * net->long_trip_s)) continue;
        sound++, least_s = fmin(least_s, other->delay_s);
    }
    double queue_bytes = (least_s - X(WN,1) * net->noise_s) * path->bytes_per_s;
    if (fan->count < STRANDS && sound < X(WIDTH,4) && queue_bytes > (sound - X(W0,0.3)) * X(WIDEN,160) * 1024)
        ping(pump, net, (int)answer->path, fan->count++, now_s);
}

void fan_hear(Pump *pump, Connection *from, const Header *answer) {
    if (answer->kind == PING) {
        Header pong = {.kind = PONG, .net = answer->net, .path = answer->path, .sent_s = answer->sent_s, .received_s = from->heard_s};
        frame_seal(pump, pong, connection_append(pump, from, sizeof pong));
        list_remove(&from->lazy);
        return connection_review(pump, from);
    }
    if (answer->kind == ACKNOWLEDGEMENT && !answer->waited) from->answered_s = fmax(from->answered_s, answer->sent_s);
    if (from->dead) return;
    Net *net = NULL;
    EACH(node, &pump->nets) if (OWNER(node, Net, node)->serial == answer->net) net = OWNER(node, Net, node);
    Path *path = net && answer->path < (uint32_t)net->path_count ? net->paths[answer->path] : NULL;
    Fan *fan = path ? path->fan : NULL;
    int place = fan ? place_of(fan, from) : -1;
    if (place < 0) return;
    double now_s = clock_s(pump);
    Strand *strand = &fan->strands[place];
    if (answer->kind != REFUSAL && !answer->tiny && !answer->waited) measure(pump, net, answer, place, now_s);
    if (answer->kind != PONG) return;
    if (strand->is_retried) net->retries = LESSER(net->retries + 4, 64), strand->is_retried = false;
    strand->asked_s = 0;
    if (!list_empty(&net->polling)) net->poll_s = now_s;
}

static double look_back(Pump *pump, Run *run, double now_s) {
    if (now_s < run->fan_s) return run->fan_s;
    run->fan_s = INFINITY;
    EACH(node, &run->unanswered) {
        Task *task = OWNER(node, Task, unanswered);
        Fan *fan = path_of(task)->fan;
        int place = fan && task->connection ? place_of(fan, task->connection) : -1;
        if (place < 0) continue;
        double wait_s = patience_s(pump, task), since_s = fmax(task->queued_s, task->connection->heard_s);
        bool is_late = now_s >= since_s + wait_s;
        if (is_late && task->stage != BUSY && fan->heard_s > since_s) {
            ping(pump, run->net, task->path, place, now_s);
            fan->strands[place].asked_s = fmin(fan->strands[place].asked_s, since_s);
            send_withdraw(pump, task);
            send_offer(pump, task);
            continue;
        }
        if (is_late && !fan->polled_s) fan->polled_s = fan->next_s = now_s;
        if (is_late && now_s >= fan->next_s) ping(pump, run->net, task->path, place, now_s), widen(pump, task, now_s);
        run->fan_s = fmin(run->fan_s, is_late ? fmin(fan->next_s, now_s + (now_s - since_s) / 8) : since_s + wait_s);
    }
    return run->fan_s = fmax(run->fan_s, now_s + run->net->policy.grain_s);
}

double fan_look(Pump *pump, Run *run, double now_s) {
    if (run->stopping || !run->net->fans) return INFINITY;
    double next_s = look_at_held(pump, run->net, now_s);
    if (run->net->is_blind) next_s = fmin(next_s, look_ahead(pump, run, now_s));
    return fmin(next_s, look_back(pump, run, now_s));
}
