/* A *channel* is a connection whose frames travel as datagrams.
 *
 * What a connection would write at once is one *message*, and messages arrive in any order. The
 * receipt that shows a message whole has a verdict, which is the answer to its frames that end there.
 * Any other answer is a message on the way back.
 *
 * A channel that answers nothing falls *silent*. It then sends only scouts, so a host that has
 * stopped takes nothing from the windows of those who send to it.
 */
#include "spray.h"

#include <errno.h>

enum { PLACE_BITS = 23 }; /* of an id, above its lowest: its opener finds it by them */

int pump_spray(Pump *pump, const Spraying *given) {
    if (given->datagram_bytes < 256 || given->burst_bytes < given->datagram_bytes || given->burst_bytes > UINT16_MAX ||
        given->ports < 1 || given->ports > 256 || given->home < 0 || given->home > UINT16_MAX)
        return 0;
    lock(pump);
    if (!pump->spray) {
        Spray *spray = pump->spray = zeroed(sizeof(Spray));
        list_init(&spray->flows), list_init(&spray->stirred), list_init(&spray->silent), list_init(&spray->cut_short);
        list_init(&spray->briefs), flow_init(&spray->prompt);
        spray->random = given->seed, spray->noise_s = spray->mean_noise_s = LEAST_NOISE_S, spray->bytes_per_s = 1e9;
        spray->wake_s = spray->volley_s = INFINITY, spray->budget = MOST_SCOUTS;
    }
    pump->spray->given = *given;
    unlock(pump);
    return 1;
}

/* After its connections. */
void spray_free(Pump *pump) {
    Spray *spray = pump->spray;
    if (!spray) return;
    EACH(node, &spray->flows) free(OWNER(node, Flow, node));
    EACH(node, &spray->briefs) free(OWNER(node, Flow, node));
    free(spray->replies), free(spray->timers), free(spray->regions), free(spray->masks), free(spray);
}

/* Making and ending */

static Channel *create(Pump *pump, const uint8_t *name, const End *ends, int end_count) {
    Connection *connection = connection_create(pump, name);
    Channel *channel = connection->channel = zeroed(sizeof(Channel));
    connection->attached = connection->can_write = true;
    *channel = (Channel){
        .connection = connection,
        .id = spray_bits(pump->spray) << (PLACE_BITS + 1) | (uint32_t)connection->handle << 1,
        .bytes_per_s = pump->spray->bytes_per_s,
        .link_count = 1,
        .ends = zeroed((size_t)end_count * sizeof(End)),
        .end_count = end_count,
        .leaf = -1,
        .floor = {INFINITY, INFINITY, 0, 0},
    };
    /* So that the far host does not take this one's messages for those of a channel that is forgotten. */
    channel->oldest = channel->next = (uint32_t)spray_bits(pump->spray);
    if (end_count) memcpy(channel->ends, ends, (size_t)end_count * sizeof(End));
    list_init(&channel->silent), list_init(&channel->parked), list_init(&channel->waiting);
    return channel;
}

Connection *channel_open(Pump *pump, const uint8_t *name) {
    End end = {.path = -1, .weight = 1};
    memcpy(end.lane, name, LANE_BYTES);
    return create(pump, name, &end, 1)->connection;
}

Channel *channel_named(Pump *pump, uint64_t id, bool makes) {
    if (id & 1) {
        uint32_t place = id >> 1 & ((1 << PLACE_BITS) - 1);
        Connection *opened = place < pump->connection_room ? pump->connections[place] : NULL;
        return opened && !opened->dead && opened->channel && opened->channel->id == (id ^ 1) ? opened->channel : NULL;
    }
    uint8_t name[NAME_BYTES] = {[LANE_BYTES - 1] = SPRAYED, [LANE_BYTES] = 1};
    memcpy(name, &id, sizeof id);
    Connection *accepted = connection_named(pump, name);
    if (accepted || !makes) return accepted ? accepted->channel : NULL;
    Channel *channel = create(pump, name, NULL, 0);
    channel->id = id | 1;
    return channel;
}

/* Once its connection has broken. A thread may still be reading it. */
void channel_close(Pump *pump, Channel *channel) {
    list_remove(&channel->silent);
    while (channel->oldest != channel->next) {
        Message *message = message_of(channel, channel->oldest);
        if (message->body->passing) frame_return(pump, message->body->bytes, CUT);
        message_end(pump, message);
    }
}

void channel_free(Pump *pump, Channel *channel) {
    slots_clear(pump, channel, false);
    free(channel->messages), free(channel->ends), free(channel->idle), free(channel->slots), free(channel);
}

/* Which channel a frame takes */

int pump_net_ends(Pump *pump, Net *net, int host, const int32_t *numbers, int count, int leaf) {
    if (host < 0 || host >= net->host_count || count < 0 || count > MOST_ENDS || leaf < 0 || leaf > 1 << 24) return 0;
    for (int i = 0; i < count; i++) {
        const Path *path = numbers[i] >= 0 && numbers[i] < net->path_count ? net->paths[numbers[i]] : NULL;
        if (!path || path->host != host || path->lane_count > 1) return 0;
    }
    Ends *ends = zeroed(sizeof(Ends) + (size_t)count * sizeof(End));
    ends->count = count, ends->leaf = leaf;
    for (int i = 0; i < count; i++) {
        const Path *path = net->paths[numbers[i]];
        ends->ends[i] = (End){.path = numbers[i], .weight = (float)path->bytes_per_s};
        memcpy(ends->ends[i].lane, path->lanes, LANE_BYTES);
    }
    lock(pump);
    if (!net->ends) net->ends = zeroed((size_t)net->host_count * sizeof(Ends *));
    free(net->ends[host]); /* its channel finishes what it has */
    net->ends[host] = ends;
    unlock(pump);
    return 1;
}

int pump_net_spray(Pump *pump, Net *net, int sprays) {
    lock(pump);
    net->sprays = sprays && pump->spray;
    unlock(pump);
    return net->sprays;
}

/* A path that is longer than its host's ends, or that has other ports, was chosen to go round something. */
static Ends *ends_for(const Net *net, const Path *path) {
    Ends *ends = net->ends && path->lane_count == 1 ? net->ends[path->host] : NULL;
    bool has_first = false, has_last = false;
    for (int i = 0; ends && i < ends->count; i++) {
        const Path *other = net->paths[ends->ends[i].path];
        has_first |= other->links[0] == path->links[0] && other->link_count >= path->link_count;
        has_last |= other->links[other->link_count - 1] == path->links[path->link_count - 1];
        if (has_first && has_last) return ends;
    }
    return NULL;
}

Connection *channel_for(Pump *pump, const Net *net, const Path *path, bool keeps_ports) {
    Ends *ends = keeps_ports ? NULL : ends_for(net, path);
    Connection *connection = ends ? connection_of(pump, ends->handle) : NULL;
    if (connection) return connection;
    uint8_t name[NAME_BYTES] = {0};
    memcpy(name, path->lanes, LANE_BYTES);
    name[LANE_BYTES - 1] = ends ? SPRAYED - 1 : SPRAYED;
    connection = ends ? create(pump, name, ends->ends, ends->count)->connection : connection_to(pump, name);
    Channel *channel = connection->channel;
    channel->bytes_per_s = path->bytes_per_s * path->lane_count;
    if (ends) ends->handle = connection->handle, channel->leaf = ends->leaf, channel->net = net->serial;
    if (!channel->heard_s && path->lane_count == 1) channel->latency_s = path->latency_s, channel->link_count = path->link_count;
    return connection;
}

void pump_greet(Pump *pump, Net *net, int number) {
    lock(pump);
    Channel *channel = net->sprays && number >= 0 && number < net->path_count ? channel_for(pump, net, net->paths[number], false)->channel : NULL;
    if (channel && !channel->heard_s) ways_scout(pump, channel, 1);
    unlock_and_wake(pump);
}

/* Messages */

Message *message_of(const Channel *channel, uint32_t number) {
    return number - channel->oldest < channel->next - channel->oldest ? channel->messages[number & channel->mask] : NULL;
}

bool channel_owes(const Channel *channel) { return channel && channel->oldest != channel->next; }

/* Scouts may pass where pieces cannot, as through a port with a small MTU. */
bool channel_minds(const Task *task, double now_s) {
    const Connection *connection = task->connection;
    return connection && connection->channel && task->run->net->paths[task->path]->lane_count == 1 &&
           !connection->channel->silent_s && now_s < fmax(connection->heard_s, task->queued_s) + MINDED_S;
}

static int unsent_bytes(const Message *message) {
    return message->next < message->piece_count ? message->length - message->next * message->piece_bytes : 0;
}

void message_queue(Message *message, Node *line) {
    int bytes = list_empty(&message->line) ? 0 : unsent_bytes(message);
    message->channel->unsent_bytes -= bytes;
    if (!message->is_waiting) message->flow->queued_bytes -= bytes;
    list_remove(&message->line);
    if (!line) return;
    list_put(line, &message->line);
    message->is_waiting = line == &message->channel->waiting;
    message->channel->unsent_bytes += unsent_bytes(message);
    if (!message->is_waiting) message->flow->queued_bytes += unsent_bytes(message);
}

static bool takes_more(const Channel *channel) {
    return !channel->silent_s && channel->unsent_bytes < MOST_UNSENT_BYTES && channel->next - channel->oldest < MOST_OPEN;
}

void channel_review(Pump *pump, Channel *channel) {
    Connection *connection = channel->connection;
    if (connection->dead || connection->can_write == takes_more(channel)) return;
    connection->can_write = !connection->can_write;
    connection_review(pump, connection);
}

static void widen_ring(Channel *channel) {
    uint32_t mask = 2 * channel->mask | 3;
    Message **messages = zeroed((mask + 1) * sizeof(Message *));
    for (uint32_t number = channel->oldest; number != channel->next; number++) messages[number & mask] = message_of(channel, number);
    free(channel->messages);
    channel->messages = messages, channel->mask = mask;
}

static Flow *flow_for(Pump *pump, const Buffer *body) {
    Header header = header_of(body->bytes);
    if (header.kind != DATA && header.kind != CONVOY) return &pump->spray->prompt;
    const Task *task = body->passing ? NULL : send_named(pump, &header);
    return task ? task->run->flow ? task->run->flow : &pump->spray->prompt : flow_of(pump, header.group);
}

static void message_begin(Pump *pump, Channel *channel, Flow *flow, Buffer *body, Buffer *rest) {
    int length = (int)(body->length + (rest ? rest->length : 0));
    int piece_bytes = size_of_pieces(pump->spray, channel), count = (length + piece_bytes - 1) / piece_bytes;
    Message *message = zeroed(sizeof(Message) + bits_bytes(count));
    *message = (Message){.channel = channel, .flow = flow, .body = body, .rest = rest, .number = channel->next,
                         .length = length, .piece_bytes = piece_bytes, .piece_count = count, .missing = count};
    list_init(&message->line), list_init(&message->units);
    if (channel->next - channel->oldest >= channel->mask) widen_ring(channel);
    channel->messages[channel->next++ & channel->mask] = message;
    flow->users++;
    message_queue(message, &flow->fresh);
    flow_stir(pump->spray, flow);
}

/* Takes the first of what its connection has to write. A payload that is apart from its head is borrowed. */
static void adopt(Pump *pump, Channel *channel) {
    Node *out = &channel->connection->out;
    Buffer *body = OWNER(out->next, Buffer, node), *rest = NULL;
    list_remove(&body->node);
    if (!list_empty(out) && OWNER(out->next, Buffer, node)->lender) list_remove(&(rest = OWNER(out->next, Buffer, node))->node);
    Flow *flow = flow_for(pump, body);
    if (!channel_owes(channel)) channel->connection->moved_s = clock_s(pump);
    if (body->passing) flow->passed_bytes += (double)(body->length + (rest ? rest->length : 0));
    message_begin(pump, channel, flow, body, rest);
}

/* It gets a new number, since receipts for its old pieces may still come. */
void message_recut(Pump *pump, Message *message) {
    message->body->borrowers++;
    if (message->rest) message->rest->borrowers++;
    message_begin(pump, message->channel, message->flow, message->body, message->rest);
    message_end(pump, message);
}

/* In place of a write. */
void channel_take(Pump *pump, Channel *channel) {
    while (!list_empty(&channel->connection->out) && takes_more(channel)) adopt(pump, channel);
    channel->connection->can_write = takes_more(channel);
}

void message_end(Pump *pump, Message *message) {
    Channel *channel = message->channel;
    EACH(node, &message->units) unit_end(pump, OWNER(node, Unit, in_message));
    message_queue(message, NULL);
    channel->messages[message->number & channel->mask] = NULL;
    while (channel_owes(channel) && !message_of(channel, channel->oldest)) channel->oldest++;
    message->flow->users--;
    flow_stir(pump->spray, message->flow);
    buffer_give(pump, message->body), buffer_give(pump, message->rest);
    free(message);
    channel_review(pump, channel);
}

#define EACH_FRAME(header, buffer)                                                                        \
    for (size_t at = 0; at < (buffer)->length && (header = header_of((buffer)->bytes + at), true); \
         at += head_bytes(&header) + header.length)

/* False once all of its frames have been answered by other tries, or their step is over. */
bool message_is_wanted(Pump *pump, const Message *message) {
    Header header;
    EACH_FRAME(header, message->body) {
        if (message->body->passing || (header.kind != DATA && header.kind != CONVOY)) return true;
        const Task *task = send_named(pump, &header);
        if (task && (header.kind == CONVOY || (task->stage != DONE && task->queued_s <= header.sent_s))) return true;
    }
    return false;
}

/* Takes the verdict on a message that has come whole. */
void message_settle(Pump *pump, Message *message, const Receipt *receipt, double arrived_s) {
    Buffer *body = message->body;
    int cause = receipt->verdict - WHOLE_MESSAGE;
    bool chose_ports = message->channel->leaf >= 0;
    Header header;
    body->borrowers++;
    message_end(pump, message);
    if (body->passing && cause) frame_return(pump, body->bytes, cause);
    EACH_FRAME(header, body) {
        if (body->passing || header.kind != DATA) break;
        if (header.hops && !cause) continue;
        Header answer = frame_answer_to(pump, header, cause, receipt->arrived_s);
        answer.answered_s = receipt->arrived_s + receipt->held_s;
        answer.sprayed = chose_ports;
        send_answered(pump, (const uint8_t *)&answer, arrived_s);
    }
    buffer_give(pump, body);
}

/* Silence */

void channel_fall_silent(Pump *pump, Channel *channel, double now_s) {
    if (channel->silent_s) return;
    channel->silent_s = channel->volley_s = pump->spray->volley_s = now_s;
    list_put(&pump->spray->silent, &channel->silent);
    EACH(node, &channel->connection->sends) flow_release(pump, OWNER(node, Task, line));
    channel_review(pump, channel);
}

static void end_silence(Pump *pump, Channel *channel) {
    channel->silent_s = 0;
    list_remove(&channel->silent);
    EACH(node, &channel->parked) {
        Flow *flow = OWNER(node, Unit, late)->message->flow;
        list_put(&flow->late, node), flow_stir(pump->spray, flow);
    }
    EACH(node, &channel->waiting) {
        Message *message = OWNER(node, Message, line);
        message_queue(message, &message->flow->fresh), flow_stir(pump->spray, message->flow);
    }
    channel_review(pump, channel);
}

void channel_hear(Pump *pump, Channel *channel, double now_s) {
    channel->heard_s = now_s;
    if (channel->silent_s) end_silence(pump, channel);
}

/* False if it must wait for the host's budget of scouts. */
static bool call_out(Pump *pump, Channel *channel, double now_s) {
    Connection *connection = channel->connection;
    for (uint32_t number = channel->oldest, end = channel->next; number != end; number++) {
        Message *message = message_of(channel, number);
        if (message && !message_is_wanted(pump, message)) message_end(pump, message);
    }
    if (!channel_owes(channel) && list_empty(&connection->sends) && list_empty(&connection->out)) return end_silence(pump, channel), true;
    if (now_s > channel->silent_s + STUCK_S) return connection_break(pump, connection, ETIMEDOUT), true;
    if (now_s > channel->silent_s + MASKED_S) channel->free_s = now_s + STUCK_S;
    double for_s = now_s - channel->silent_s, patience_s = delay_patience_s(pump->spray, channel, &pump->spray->prompt, 0);
    bool is_behind = channel->held_s > TURN_S;
    channel->gap_s = fmax(fmin(fmax(SILENT_SHARE * for_s, is_behind * channel->held_s), MOST_VOLLEY_GAP_S), patience_s);
    if (for_s > TURN_S && ways_budget(pump, 0) < 1) return false;
    /* No other way helps if the host itself is at fault, and all of its senders are calling it. */
    if (is_behind || for_s > fmax(MINDED_S, SEARCH_PATIENCES * patience_s)) ways_scout(pump, channel, 1);
    else ways_scout(pump, channel, (int)(pump->spray->wary_s && for_s < MASKED_S ? WARY_VOLLEY : SILENT_SCOUTS));
    channel->volley_s = now_s + channel->gap_s;
    pump->spray->volley_s = fmin(pump->spray->volley_s, channel->volley_s);
    return true;
}

/* Channels that find the budget spent go to the front, so that all have turns. */
static void call_out_all(Pump *pump, double now_s) {
    Spray *spray = pump->spray;
    Node *waiting = &spray->silent; /* the last of those */
    spray->volley_s = INFINITY;
    EACH(node, &spray->silent) {
        Channel *channel = OWNER(node, Channel, silent);
        if (now_s < channel->volley_s) {
            spray->volley_s = fmin(spray->volley_s, channel->volley_s);
        } else if (!call_out(pump, channel, now_s)) {
            if (waiting->next != node) list_put(waiting->next, node);
            waiting = node, spray->volley_s = fmin(spray->volley_s, now_s + TURN_S);
        }
    }
}

static void forget_idle(Node *flows, double now_s) {
    EACH(node, flows) {
        Flow *flow = OWNER(node, Flow, node);
        if (flow->users || now_s < flow->used_s + IDLE_S) continue;
        list_remove(&flow->node), list_remove(&flow->stirred);
        free(flow);
    }
}

/* Nothing says that a sender has gone, or has given a message up. */
static void sweep(Pump *pump, double now_s) {
    for (uint32_t place = 0; place < pump->connection_room; place++) {
        Connection *connection = pump->connections[place];
        Channel *channel = connection && !connection->dead ? connection->channel : NULL;
        if (!channel || now_s < channel->came_s + STUCK_S) continue;
        slots_clear(pump, channel, true);
        bool is_idle = !channel_owes(channel) && list_empty(&connection->sends) && !connection->writing;
        if (is_idle && now_s > fmax(connection->moved_s, channel->came_s) + IDLE_S) connection_break(pump, connection, ECANCELED);
    }
    forget_idle(&pump->spray->flows, now_s), forget_idle(&pump->spray->briefs, now_s);
}

double channels_look(Pump *pump, double now_s) {
    Spray *spray = pump->spray;
    if (now_s >= spray->volley_s) call_out_all(pump, now_s);
    if (now_s >= spray->sweep_s) sweep(pump, now_s), spray->sweep_s = now_s + STUCK_S;
    return fmin(spray->volley_s, spray->partial_count ? spray->sweep_s : INFINITY);
}
