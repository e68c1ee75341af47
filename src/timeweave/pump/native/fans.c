#include "internal.h"
#include <errno.h>
#define X(name, usual) ({ static double v = NAN; if (isnan(v)) v = getenv("X_" #name) ? atof(getenv("X_" #name)) : usual; v; })

enum { STRANDS = 8 };

typedef struct {
    uint64_t handle;
    double asked_s; /* of the ping that it has yet to answer; 0 for none */
    float cost, turn;
} Strand;

struct Fan {
    Fan *older;
    uint8_t lane[LANE_BYTES];
    uint8_t count, best, rival, asks;
    double polled_s, next_s, answered_s;
    float usual;
    Strand strands[STRANDS];
};

int pump_net_fan(Pump *pump, Net *net, int number, int like, int first_stripe) {
    lock(pump);
    bool fit = number >= 0 && number < net->path_count && like >= 0 && like < net->path_count;
    if (fit && !net->paths[like]->fan) {
        Fan *fan = net->paths[like]->fan = zeroed(sizeof(Fan));
        *fan = (Fan){.older = net->fans, .count = 1, .answered_s = -INFINITY};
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
    double trip_s = fmax(net->usual_trip_s, quiet_trip_s(task));
    bool lazy = task->run->start.flags & (TINY | LAZY) || !net->usual_trip_s;
    return X(PT,2) * trip_s + X(PF,12) * frame_s(task) + net->policy.late_s + lazy * 5 * pump->limits.lazy_s;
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
        fan->strands[place].turn = -1;
    }
}

static int by_weight(Fan *fan) {
    int best = -1;
    for (int place = 0; place < fan->count; place++)
        if (!fan->strands[place].asked_s && (best < 0 || fan->strands[place].turn < fan->strands[best].turn)) best = place;
    if (best < 0) return -1;
    float turn = fan->strands[best].turn;
    for (int place = 0; place < fan->count; place++) if (fan->strands[place].turn >= 0) fan->strands[place].turn = fmaxf(fan->strands[place].turn - turn, 0);
    fan->strands[best].turn = expf(fan->strands[best].cost);
    return best;
}

Node *fan_admit(Pump *pump, Task *task, double now_s) {
    Run *run = task->run;
    Fan *fan = path_of(task)->fan;
    retry(pump, task, now_s);
    bool holds = false;
    if (run->start.route.spares && !X(POLL,0) || X(SPRAY,0)) {
        int place = X(SHIFT,0) ? (fan->strands[fan->best].asked_s ? -1 : fan->best) : by_weight(fan);
        if (place >= 0) fan->best = (uint8_t)place;
        holds = place < 0;
    } else if (!(run->start.flags & (TINY | URGENT))) {
        double age_s = now_s - fan->answered_s;
        holds = age_s > X(FRESH,8) * frame_s(task) + quiet_trip_s(task);
        if (!fan->polled_s && age_s > X(AGAIN,2) * frame_s(task)) ask(pump, task, now_s);
        if (X(LEAD,0) && now_s > run->net->links[path_of(task)->links[0]].crossed_s + patience_s(pump, task)) holds = false;
    }
    if (holds && !fan->polled_s) ask(pump, task, now_s);
    task->connection = connection_for(pump, fan, fan->best);
    run->fan_s = fmin(run->fan_s, fan->polled_s ? fan->next_s : now_s + patience_s(pump, task));
    return holds && !task->tied ? &run->net->polling : &task->connection->sends;
}

static void weigh(Pump *pump, Net *net, int number, int place, double now_s) {
    Path *path = net->paths[number];
    Fan *fan = path->fan;
    double fill = fmin(fmax(path->delay_s - X(WN,0) * net->noise_s, 0) * path->bytes_per_s / net->policy.full_queue_bytes, X(CAP,2));
    if (X(SHIFT,0)) {
        net->random = net->random * 6364136223846793005u + 1442695040888963407u;
        if (place != fan->best || (net->random >> 11) * 0x1p-53 > X(SHIFT,0) * pow(fill, X(POW,3))) return;
        if (fan->count < X(WIDTH,4)) ping(pump, net, number, fan->count++, now_s);
        for (int turn = 1; turn < fan->count; turn++)
            if (!fan->strands[(place + turn) % fan->count].asked_s) { fan->best = (uint8_t)((place + turn) % fan->count); break; }
        return;
    }
    fan->strands[place].cost += (float)(X(GAIN,0.5) * (fill - fan->usual));
    fan->usual += (float)((fill - fan->usual) / X(MEM,4));
    float least = INFINITY;
    int sound = 0;
    for (int i = 0; i < fan->count; i++) if (!fan->strands[i].asked_s || i == place) least = fminf(least, fan->strands[i].cost), sound++;
    for (int i = 0; i < fan->count; i++) fan->strands[i].cost = fminf(fmaxf(fan->strands[i].cost - least, 0) * (1 - X(LEAK,0.005)), X(MOST,3));
    if (sound < X(WIDTH,4) && fan->count < STRANDS && fan->count < sound + 2 && fan->usual > X(WIDEN,0.4)) ping(pump, net, number, fan->count++, now_s), fan->usual *= X(KEEP,1);
}

void fan_hear(Pump *pump, Connection *from, const Header *answer) {
    if (answer->kind == PING) {
        Header pong = {.kind = PONG, .net = answer->net, .path = answer->path, .sent_s = answer->sent_s};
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
    if (answer->kind == ACKNOWLEDGEMENT && !answer->tiny && !answer->waited && (net->sprays && !X(POLL,0) || X(SPRAY,0))) weigh(pump, net, (int)answer->path, place, now_s);
    if (answer->kind != PONG) return;
    if (strand->turn < 0) net->retries = LESSER(net->retries + 4, 64), strand->turn = 0;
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

double fan_look(Pump *pump, Run *run, double now_s) {
    if (run->stopping) return INFINITY;
    run->net->sprays = run->start.route.spares;
    if (now_s < run->fan_s) return run->fan_s;
    run->fan_s = INFINITY;
    EACH(node, &run->unanswered) {
        Task *task = OWNER(node, Task, unanswered);
        Fan *fan = path_of(task)->fan;
        int place = fan && task->connection ? place_of(fan, task->connection) : -1;
        if (place < 0) continue;
        double wait_s = patience_s(pump, task), since_s = fmax(task->queued_s, task->connection->heard_s);
        bool is_late = now_s >= since_s + wait_s;
        if (is_late && task->stage != BUSY && place != fan->best && fan->answered_s > since_s) {
            ping(pump, run->net, task->path, place, now_s);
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
