/* A *flow* is one group's datagrams from this host. It has one window for all of its peers, since a
 * pair has too few packets for a window of its own. The timetable is only its greatest pace.
 *
 * The window grows while units meet less queue than the target, and shrinks while they meet more or
 * are lost. Heads tell how far their senders have got. A host that lags behind its group puts up with
 * a longer queue, so the others give way to it, and all end together.
 *
 * Brief steps have no timetable. Each fits the links' queues, but many at once do not, so a job's
 * groups that have the same hosts share one flow for them.
 */
#include "spray.h"

void flow_init(Flow *flow) {
    *flow = (Flow){.window_bytes = INFINITY, .slack = 1, .wake_s = INFINITY};
    Node *nodes[] = {&flow->node, &flow->stirred, &flow->line, &flow->fresh, &flow->late};
    for (size_t i = 0; i < sizeof nodes / sizeof *nodes; i++) list_init(nodes[i]);
}

/* The latest to be asked for are the first to be searched. */
static Flow *flow_among(Pump *pump, Node *flows, uint64_t group) {
    Node *node = flows->next;
    while (node != flows && OWNER(node, Flow, node)->group != group) node = node->next;
    Flow *flow = node != flows ? OWNER(node, Flow, node) : resize(NULL, sizeof(Flow));
    if (node == flows) {
        flow_init(flow);
        flow->is_opening = true;
        flow->group = group, flow->window_bytes = STEPLESS_BYTES, flow->least_bytes = pump->spray->given.datagram_bytes;
    }
    list_remove(&flow->node);
    list_put(flows->next, &flow->node);
    flow->used_s = clock_s(pump);
    return flow;
}

Flow *flow_of(Pump *pump, uint64_t group) { return flow_among(pump, &pump->spray->flows, group); }

void flow_stir(Spray *spray, Flow *flow) {
    if (list_empty(&flow->stirred)) list_put(&spray->stirred, &flow->stirred);
}

static Channel *channel_of(Pump *pump, const Task *task) {
    return channel_for(pump, task->run->net, task->run->net->paths[task->own], false)->channel;
}

static double target_at(const Flow *flow, double bytes_per_s) {
    return fmin(fmin(QUEUE_SHARE * FULL_QUEUE_BYTES / bytes_per_s, STEP_SHARE * flow->span_s), MOST_QUEUE_S);
}

static void count_frames(Pump *pump, const Run *run) {
    for (const Task *task = run->tasks; task < run->tasks + run->program->send_count; task++) {
        Channel *channel = channel_of(pump, task);
        channel->frames = channel->counted == run->flow->step ? channel->frames + 1 : 1;
        channel->counted = run->flow->step;
    }
}

/* A step opens with the window that its timetable needs, unless the last one ended with less. */
static void fit_to_pace(Pump *pump, const Run *run) {
    Spray *spray = pump->spray;
    Flow *flow = run->flow;
    double bytes = 1, latencies = 0, busy_s = 0, slowest = INFINITY;
    for (const Task *task = run->tasks; task < run->tasks + run->program->send_count; task++) {
        const Path *path = run->net->paths[task->own];
        double length = row_of(task)->length + (double)sizeof(Header);
        bytes += length, latencies += length * path->latency_s / path->lane_count;
        slowest = fmin(slowest, path->bytes_per_s * path->lane_count);
        busy_s += length / (path->bytes_per_s * path->lane_count);
    }
    bool is_new = !flow->span_s;
    flow->span_s = 1 / run->start.speed;
    flow->queue_s = target_at(flow, bytes / busy_s), flow->deepest_s = target_at(flow, slowest);
    flow->sparse_frames = fmax(flow->span_s * slowest / (SPARSE_QUEUES * FULL_QUEUE_BYTES), SPARSE_FRAMES);
    flow->trip_s = 2 * latencies / bytes + 3 * spray->noise_s + flow->queue_s + 4 * spray->given.datagram_bytes * busy_s / bytes;
    flow->usual_trip_s = flow->trip_s;
    flow->slack = within(SLACK_TARGETS * (flow->queue_s + spray->noise_s) / flow->trip_s, LEAST_SLACK, 1);
    bytes = bytes * run->coding.ratio + fmin(flow->passed_bytes, MOST_PASSED * bytes); /* it is likely to relay as much again */
    double usual_bytes = bytes * fmin(flow->trip_s / flow->span_s, 1) + spray->given.datagram_bytes;
    flow->usual_bytes = usual_bytes * flow->span_s;
    flow->least_bytes = fmax(LEAST_WINDOW * usual_bytes, spray->given.datagram_bytes);
    flow->window_bytes = is_new ? usual_bytes : within(flow->window_bytes, LEAST_OPENING * usual_bytes, slackened(flow, MOST_OPENING) * usual_bytes);
}

static void begin(Pump *pump, Run *run) {
    Flow *flow = run->flow = flow_of(pump, run->start.group);
    flow->users++, flow->run = run;
    flow->step = (uint16_t)((run->start.group + run->start.step * 0x9E3779B9u + run->start.tag) % UINT16_MAX + 1);
    flow->progress = flow->lag = flow->lag_s = flow->front.step = 0;
    fit_to_pace(pump, run);
    flow->passed_bytes = 0, flow->is_opening = false;
    if (queues_show(pump->spray, flow)) count_frames(pump, run);
}

/* The time until which a flow sleeps was worked out at the old pace, which may have been a standstill. */
void flow_repace(Pump *pump, Run *run) {
    Flow *flow = run->flow;
    if (!flow || flow->run != run) return;
    if (flow->span_s * run->start.speed > REFIT_FROM) fit_to_pace(pump, run), flow->free_s = 0;
    if (!list_empty(&flow->line) && run->start.speed > WAKE_FROM * flow->slept_speed) flow_stir(pump->spray, flow);
}

void flow_leave(Pump *pump, Run *run) {
    Flow *flow = run->flow;
    if (!flow) return;
    list_remove(&run->in_turn);
    flow->users--, flow->used_s = clock_s(pump);
    if (flow->run == run) flow->run = NULL, flow->step = 0;
}

bool flow_expects_more(const Flow *flow) { return flow->run && flow->run->progress.unsent; }

static double load_bytes(const Flow *flow) { return flow->queued_bytes + flow->flying_bytes; }
static bool has_room(const Flow *flow) { return load_bytes(flow) < AHEAD * flow->window_bytes; }

/* If not, the flow wakes once it is. */
static bool is_in_turn(Pump *pump, Flow *flow, const Task *task) {
    Spray *spray = pump->spray;
    if (!queues_show(spray, flow) || task->run != flow->run) return true;
    Channel *channel = channel_of(pump, task);
    double ready_s = fmax(front_ready_s(spray, channel, flow, row_of(task)->due_s), ways_ready_s(pump, channel, flow));
    if (ready_s <= clock_s(pump)) return true;
    flow->slept_speed = task->run->start.speed;
    spray->wake_s = fmin(spray->wake_s, flow->wake_s = fmin(flow->wake_s, ready_s));
    return false;
}

static bool may_go(Pump *pump, Flow *flow, const Task *task) { return has_room(flow) && is_in_turn(pump, flow, task); }

/* A barrier should not wait behind payloads, unless there are enough of its kind to fill a queue. */
static bool needs_no_window(const Spray *spray, const Program *program) {
    return (double)program->sent_bytes < CHEAP_BYTES * program->send_count && load_bytes(&spray->prompt) < STEPLESS_BYTES;
}

/* What the windows that were last used have under way. They are likely to share this host's links. */
static double briefs_load_bytes(const Spray *spray) {
    double bytes = 0;
    int searched = 0;
    EACH(node, &spray->briefs) {
        if (searched++ == MOST_SEARCHED) break;
        bytes += load_bytes(OWNER(node, Flow, node));
    }
    return bytes;
}

/* One that is alone leaves at once, unless the last ones met congestion. */
static void begin_brief(Pump *pump, const Task *task) {
    Run *run = task->run;
    Flow *flow = run->flow = flow_among(pump, &pump->spray->briefs, run->group->window);
    if (!flow->is_brief) flow->is_brief = true, flow->window_bytes = INFINITY;
    flow->users++, flow->least_bytes = pump->spray->given.datagram_bytes;
    if (load_bytes(flow) || !list_empty(&flow->line)) return;
    double whole_bytes = (double)run->program->sent_bytes + (double)sizeof(Header) * run->program->send_count;
    const Path *path = run->net->paths[task->own];
    double trip_bytes = 2 * path->latency_s * path->bytes_per_s; /* that a long path holds with no queue */
    double room_bytes = fmin(MOST_QUEUE_S * path->bytes_per_s + trip_bytes, fmax(fmax(whole_bytes, STEPLESS_BYTES), trip_bytes));
    room_bytes = fmax(room_bytes - briefs_load_bytes(pump->spray), WINDOW_UNITS * flow->least_bytes);
    flow->window_bytes = fmin(REOPENING * flow->window_bytes, room_bytes);
    flow->is_opening = true;
}

/* For a send that is offered: whether it now waits. A resend does not, nor one that has waited for a relay. */
bool flow_holds(Pump *pump, Task *task) {
    Run *run = task->run;
    if (task->stage == BLOCKED && task->in_line) return true;
    task->in_line = false;
    if (!run->net->sprays) return false;
    bool is_brief = run->start.flags & (TINY | URGENT);
    if (!run->flow && is_brief && needs_no_window(pump->spray, run->program)) return false;
    if (!run->flow) is_brief ? begin_brief(pump, task) : begin(pump, run);
    if (task->stage != WAITING || (list_empty(&run->flow->line) && may_go(pump, run->flow, task))) return false;
    task->stage = BLOCKED, task->in_line = true, task->first_s = clock_s(pump);
    list_put(is_brief ? &run->line : &run->flow->line, &task->line);
    if (is_brief && list_empty(&run->in_turn)) list_put(&run->flow->line, &run->in_turn);
    return true;
}

/* A frame of each step in turn, so that none waits for all of the others'. */
static void admit_brief(Pump *pump, Flow *flow) {
    while (!list_empty(&flow->line) && has_room(flow)) {
        Run *run = OWNER(flow->line.next, Run, in_turn);
        if (!list_empty(&run->line)) {
            Task *task = OWNER(run->line.next, Task, line);
            task->in_line = false;
            send_offer(pump, task);
        }
        if (list_empty(&run->line)) list_remove(&run->in_turn);
        else list_put(&flow->line, &run->in_turn);
    }
}

void flow_admit(Pump *pump, Flow *flow) {
    if (flow->is_brief) return admit_brief(pump, flow);
    while (!list_empty(&flow->line) && may_go(pump, flow, OWNER(flow->line.next, Task, line))) {
        Task *task = OWNER(flow->line.next, Task, line);
        task->in_line = false;
        send_offer(pump, task);
    }
}

/* Early in a step scouts go less far ahead, or they would all meet the empty queues of its start. */
static void look_ahead(Pump *pump, Run *run) {
    const Flow *flow = run->flow;
    double ahead_s = LOOK_AHEAD * flow->trip_s;
    if (queues_show(pump->spray, flow))
        ahead_s = flow->usual_trip_s + fmin(AHEAD_TARGETS * flow->deepest_s - flow->queue_s, flow->progress * flow->span_s);
    double reached = flow->progress + ahead_s / flow->span_s;
    for (; run->scouted_count < run->program->send_count; run->scouted_count++) {
        const Task *task = &run->tasks[run->scouted_count];
        if (row_of(task)->due_s > reached) return;
        if (!task->attempts) ways_look_ahead(pump, channel_of(pump, task), flow, (row_of(task)->due_s - flow->progress) * flow->span_s);
    }
}

/* From a send's launch until its frame is built, or it is withdrawn. */
void flow_reserve(Pump *pump, Task *task) {
    Flow *flow = task->run->flow;
    task->in_line = false;
    if (!flow || !task->connection->channel) return;
    if (task->attempts == 1 && !flow->is_brief) flow->progress = fmax(flow->progress, row_of(task)->due_s), look_ahead(pump, task->run);
    if (!task->connection->channel->silent_s) flow->queued_bytes += task->reserved_bytes = task->wire_bytes;
}

void flow_release(Pump *pump, Task *task) {
    if (!task->reserved_bytes) return;
    task->run->flow->queued_bytes -= task->reserved_bytes;
    task->reserved_bytes = 0;
    flow_stir(pump->spray, task->run->flow);
}

Flow *flow_named(Spray *spray, uint16_t step) {
    int searched = 0;
    EACH(node, &spray->flows) {
        if (!step || searched++ == MOST_SEARCHED) break;
        if (OWNER(node, Flow, node)->step == step) return OWNER(node, Flow, node);
    }
    return NULL;
}

void flows_hear(Spray *spray, const Head *head, double now_s) {
    Flow *flow = flow_named(spray, head->flow);
    double progress = (double)head->progress / UINT16_MAX;
    spray->bytes_per_s = rate_of(head->speed);
    if (!flow) return;
    flow->lag += (progress - fmin(flow->progress, 1) - flow->lag) / OTHERS, flow->lag_s = now_s;
    if (queues_show(spray, flow)) front_hear(flow, progress, now_s);
}

/* Without this, nothing would keep one of a link's flows from losing all of its window to others, or to TCP. */
double flow_boldness(const Flow *flow) {
    if (!flow->run) {
        double waiting_bytes = list_empty(&flow->line) ? fmin(load_bytes(flow), STEPLESS_BYTES) : STEPLESS_BYTES;
        return pow(within(waiting_bytes / flow->window_bytes, 1, MOST_NEED), FAIRNESS);
    }
    double needed_bytes = flow->usual_bytes * flow->run->start.speed * fmax(flow->trip_s / flow->usual_trip_s / CROWDED_TRIPS, 1);
    return pow(within(needed_bytes / flow->window_bytes, LEAST_NEED, MOST_NEED), FAIRNESS);
}

/* The losses that have closed the windows were of dead ways, and no sign of queues. */
void flows_reopen(Spray *spray) {
    EACH(node, &spray->flows) {
        Flow *flow = OWNER(node, Flow, node);
        if (flow->run) flow->window_bytes = fmax(flow->window_bytes, LEAST_OPENING * flow->usual_bytes * flow->run->start.speed);
    }
}

/* How likely it is that a full queue lost it. */
static double blame(Spray *spray, const Message *message) {
    const Flow *flow = message->flow;
    double queue_s = delay_target_s(spray, message->channel, flow) - spray->noise_s;
    double hidden = SEEN_NOISES * spray->noise_s / queue_s, seen = region_of(spray, message->channel)->seen_s / (BLAMED_QUEUE * queue_s);
    return within(fmax(hidden, seen), LEAST_BLAME, 1);
}

void flow_lost(Spray *spray, const Message *message, int bytes) {
    Flow *flow = message->flow;
    /* What one brief step sends fits any queue. If none shows, the link is lossy, and a smaller window would only crawl. */
    double shown_s = BLAMED_QUEUE * delay_target_s(spray, message->channel, flow);
    bool is_lossy = flow->is_brief && region_of(spray, message->channel)->seen_s < shown_s;
    double least_bytes = is_lossy ? fmin(flow->window_bytes, STEPLESS_BYTES) : flow->least_bytes;
    flow->is_opening = false;
    flow->window_bytes = fmax(flow->window_bytes - LOSS_CUT * sqrt(flow->slack) * blame(spray, message) * bytes / flow_boldness(flow), least_bytes);
}

void flow_answered(Spray *spray, Flow *flow, Channel *channel, int bytes, Delay delay) {
    if (flow == &spray->prompt) return;
    if (!flow->trip_s) flow->trip_s = delay.trip_s + spray->noise_s;
    double usual_s = delay_target_s(spray, channel, flow);
    double lag = flow->lag_s ? flow->lag * flow->span_s / flow->trip_s + LAG_BIAS : 0;
    double most = within(FULLEST * FULL_QUEUE_BYTES / channel->bytes_per_s / usual_s, MOST_TARGET, MOST_HURRY);
    double target_s = usual_s * flow_boldness(flow) * within(1 + LAG_GAIN * lag, LEAST_TARGET, most);
    double change = GROWTH * within((target_s - fmax(delay.queue_s, 0)) / fmin(flow->trip_s, DELAY_TARGETS * usual_s), -LEAST_CHANGE, 1);
    if (flow->is_opening && region_of(spray, channel)->queue_s > usual_s) flow->is_opening = false;
    if (change > 0 && queues_show(spray, flow)) change *= within(1 + HURRY * lag, 1, MOST_HURRY);
    if (flow->is_opening) change = 1;
    if (change < 0 || flow->flying_bytes > slackened(flow, FILLED) * flow->window_bytes)
        flow->window_bytes = fmax(flow->window_bytes + change * bytes, flow->least_bytes);
    if (flow->trip_s > fmax(PAUSED_S, PAUSED_TRIPS * delay.trip_s)) flow->trip_s = delay.trip_s + spray->noise_s, flow->free_s = 0;
    flow->trip_s += (fmax(delay.trip_s, STAMP_S) - flow->trip_s) * fmin(bytes / flow->window_bytes / 2, 0.1);
}
