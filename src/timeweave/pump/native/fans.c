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
    double used_s, scouted_s, heard_s, trip_s, draw;
    Strand strands[STRANDS];
};

int pump_net_fan(Pump *pump, Net *net, int number, int like, int first_stripe) {
    lock(pump);
    bool fit = number >= 0 && number < net->path_count && like >= 0 && like < net->path_count;
    if (fit && !net->paths[like]->fan) {
        Fan *fan = net->paths[like]->fan = zeroed(sizeof(Fan));
        *fan = (Fan){.older = net->fans, .count = 1, .answered_s = -INFINITY, .strands[0].weight = 1};
        fan->draw = (double)(pump->hash(net->paths[like]->lanes, LANE_BYTES, 0) >> 11) * 0x1p-53;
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

/* The next question of a poll. */
static void ask(Pump *pump, const Task *task, double now_s) {
    Net *net = task->run->net;
    Fan *fan = path_of(task)->fan;
    double stagger_s = X(ST,2) * frame_s(task);
    if (!fan->polled_s) {
        fan->polled_s = now_s, fan->asks = 1;
        fan->next_s = now_s + fmax(quiet_trip_s(task), X(US,0) * net->usual_trip_s) + stagger_s;
        if (!fan->strands[fan->best].handle || fan->answered_s < 0) fan->next_s += X(NEW,1) * (quiet_trip_s(task) + net->usual_trip_s);
        ping(pump, net, task->path, fan->best, now_s);
        return;
    }
    double waited_s = now_s - fan->polled_s;
    fan->next_s = now_s + fmax(stagger_s, waited_s * X(GROW,0.5));
    for (int turn = 0; turn < fan->count; turn++) {
        fan->rival = (uint8_t)((fan->rival + 1) % fan->count);
        if (!fan->strands[fan->rival].asked_s) return ping(pump, net, task->path, fan->rival, now_s);
    }
    double newest_s = 0;
    int oldest = 0;
    for (int place = 0; place < fan->count; place++) {
        newest_s = fmax(newest_s, fan->strands[place].asked_s);
        if (fan->strands[place].asked_s < fan->strands[oldest].asked_s) oldest = place;
    }
    double due_s = newest_s + (fan->count < X(FREE,2) ? X(G1,1) : X(G2,1.5)) * fmax(net->usual_trip_s, quiet_trip_s(task));
    if (fan->count == STRANDS) due_s = fmax(due_s, fan->strands[oldest].asked_s + 1.5);
    if (now_s < due_s) fan->next_s = due_s;
    else if (fan->count < STRANDS) ping(pump, net, task->path, fan->count++, now_s);
    else redial(pump, task, oldest, ECANCELED, now_s);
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

static int choose(const Task *task, double now_s) {
    Fan *fan = path_of(task)->fan;
    const Net *net = task->run->net;
    double gains[STRANDS], shares[STRANDS], gain = 0, mean_s = 0, total = 0, weight = 0;
    double unit_s = frame_s(task), gap_s = now_s - fan->used_s;
    double overdue_s = fmax(net->long_trip_s, quiet_trip_s(task)) * X(OD,1);
    for (int i = 0; i < fan->count; i++) {
        Strand *strand = &fan->strands[i];
        bool is_out = strand->asked_s && (!strand->measured_s || strand->is_retried || now_s - strand->asked_s > (fan->heard_s >= strand->asked_s ? fmin(overdue_s, X(OT,2) * fan->trip_s + 4 * unit_s) : X(OH,1.5) * overdue_s));
        gains[i] = is_out ? 0 : 1 / (now_s - strand->measured_s + X(LAG,4) * unit_s);
        gain += gains[i], mean_s += gains[i] * strand->delay_s;
    }
    if (!gain) return -1;
    for (int i = 0; i < fan->count; i++) {
        Strand *strand = &fan->strands[i];
        double change = X(K,1) * gains[i] * (mean_s / gain - strand->delay_s);
        total += shares[i] = gains[i] ? fmax(strand->weight + change, 0) + 1e-6 * gains[i] / gain : 0;
        if (gains[i]) strand->weight = (float)(fmax(strand->weight + change * fmin(gap_s * gains[i] * X(I,0.25), X(IM,0.5)), 0) + 1e-6 * gains[i] / gain);
        else strand->weight *= (float)(1 - fmin(gap_s / overdue_s * X(I,0.25), X(IM,0.5)));
        weight += strand->weight;
    }
    fan->used_s = now_s, fan->draw = fmod(fan->draw + 0.6180339887, 1);
    double left = fan->draw * total;
    int chosen = -1;
    for (int i = 0; i < fan->count; i++) {
        fan->strands[i].weight /= (float)weight;
        if (left >= 0 && shares[i]) chosen = i;
        left -= shares[i];
    }
    return chosen;
}

Node *fan_admit(Pump *pump, Task *task, double now_s) {
    Run *run = task->run;
    Fan *fan = path_of(task)->fan;
    retry(pump, task, now_s);
    int place = choose(task, now_s);
    if (place >= 0) fan->best = (uint8_t)place;
    else if (!fan->polled_s) ask(pump, task, now_s);
    task->connection = connection_for(pump, fan, fan->best);
    run->fan_s = fmin(run->fan_s, fan->polled_s ? fan->next_s : now_s + patience_s(pump, task));
    return place < 0 && !task->tied ? &run->net->polling : &task->connection->sends;
}

static void scout(Pump *pump, const Task *task, double now_s) {
    const Net *net = task->run->net;
    Fan *fan = path_of(task)->fan;
    if (!fan || fan->count < X(SC,2) || now_s < fan->scouted_s + net->long_trip_s * X(AGAIN,0.5)) return;
    fan->scouted_s = now_s;
    int rivals = 0, first = fan->rival;
    for (int turn = 1; turn <= fan->count; turn++) {
        int place = (first + turn) % fan->count;
        if (fan->strands[place].asked_s) continue;
        if (fan->strands[place].weight < 0.1) {
            if (rivals++) continue;
            fan->rival = (uint8_t)place;
        }
        ping(pump, net, task->path, place, now_s);
    }
}

static double look_ahead(Pump *pump, Run *run, double now_s) {
    if (run->start.flags & (TINY | URGENT) || (run->start.route.spares && !X(POLL,0)) || X(SPRAY,0) || !(run->start.speed > 0)) return INFINITY;
    double ahead_s = X(AHEAD,1.2) * run->net->long_trip_s, reached_s = run_position_s(run, now_s + ahead_s);
    if (run->scouted_count < run->due_count) run->scouted_count = run->due_count;
    for (; run->scouted_count < run->program->send_count; run->scouted_count++) {
        const Task *task = &run->tasks[run->scouted_count];
        if (row_of(task)->due_s > run->start.limit_s) break;
        if (row_of(task)->due_s > reached_s) return now_s + ahead_s / 8 + (row_of(task)->due_s - reached_s) / run->start.speed;
        scout(pump, task, now_s);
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
    if (answer->sent_s > fan->heard_s) fan->heard_s = answer->sent_s, fan->trip_s = trip_s;
    double least_s = INFINITY;
    int sound = 0;
    for (int i = 0; i < fan->count; i++) {
        Strand *other = &fan->strands[i];
        if (other->asked_s && i != place && (other->is_retried || now_s > other->asked_s + 4 * net->long_trip_s)) continue;
        sound++, least_s = fmin(least_s, other->delay_s);
    }
    double queue_bytes = (least_s - X(WN,1) * net->noise_s) * path->bytes_per_s;
    if (fan->count < STRANDS && sound < X(WIDTH,4) && queue_bytes > (sound - X(W0,0.3)) * X(WIDEN,256) * 1024)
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
    if (!fan->polled_s) return;
    if (answer->sent_s < fan->polled_s) return ping(pump, net, (int)answer->path, place, now_s);
    fan->polled_s = 0, fan->answered_s = now_s, fan->best = (uint8_t)place;
    EACH(node, &net->polling) {
        Task *task = OWNER(node, Task, line);
        if (path_of(task)->fan != fan) continue;
        task->connection = from, task->queued_s = now_s;
        list_put(&from->sends, node);
    }
    connection_review(pump, from);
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
        if (fan->polled_s ? now_s >= fan->next_s : is_late) {
            if (is_late) ping(pump, run->net, task->path, place, now_s);
            ask(pump, task, now_s);
        }
        double due_s = is_late ? now_s + fmax(wait_s, now_s - since_s) / 4 : since_s + wait_s;
        run->fan_s = fmin(run->fan_s, fan->polled_s ? fmin(due_s, fan->next_s) : due_s);
    }
    return run->fan_s = fmax(run->fan_s, now_s + run->net->policy.grain_s);
}

double fan_look(Pump *pump, Run *run, double now_s) {
    if (run->stopping || !run->net->fans) return INFINITY;
    return fmin(run->net->is_blind ? look_ahead(pump, run, now_s) : INFINITY, look_back(pump, run, now_s));
}
