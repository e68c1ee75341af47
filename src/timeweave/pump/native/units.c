/* A message's pieces leave in units. A unit is in flight until its receipt comes or it is overdue,
 * and then the pieces of it that are missing go again.
 */
#include "spray.h"

#include <errno.h>

enum { MOST_REPLIES = 1 << 16, SILENT_TRIES = 2 };

Burst *spray_reply(Spray *spray) {
    if (spray->reply_count == MOST_REPLIES) return NULL;
    if (spray->reply_count == spray->reply_room) {
        uint32_t room = spray->reply_room;
        spray->replies = resize(spray->replies, (spray->reply_room = room ? 2 * room : 16) * sizeof(Burst));
        memmove(spray->replies + room, spray->replies, spray->reply_first * sizeof(Burst));
    }
    return &spray->replies[(spray->reply_first + spray->reply_count++) & (spray->reply_room - 1)];
}

/* The heap of the units in flight, soonest overdue first. */

static void timer_place(Spray *spray, Unit *unit, int place) {
    Unit **heap = spray->timers;
    for (; place && heap[(place - 1) / 2]->due_s > unit->due_s; place = (place - 1) / 2)
        (heap[place] = heap[(place - 1) / 2])->timer = place;
    for (int child; (child = 2 * place + 1) < spray->timer_count; place = child) {
        child += child + 1 < spray->timer_count && heap[child + 1]->due_s < heap[child]->due_s;
        if (heap[child]->due_s >= unit->due_s) break;
        (heap[place] = heap[child])->timer = place;
    }
    (heap[place] = unit)->timer = place;
}

static void take_off(Spray *spray, Unit *unit) {
    if (spray->timer_count == spray->timer_room)
        spray->timers = resize(spray->timers, (size_t)(spray->timer_room = 2 * spray->timer_room + 64) * sizeof(Unit *));
    timer_place(spray, unit, spray->timer_count++);
    unit->message->flow->flying_bytes += unit->bytes;
}

/* A unit's pieces count as lost when it lands, less those that its receipt shows, however late that comes. */
static void tally_lost(Pump *pump, const Channel *channel, int end, int count) {
    if (end < channel->end_count) TALLY(pump, channel->ends[end].lane + SOURCE_AT, lost, count);
}

static void land(Pump *pump, Unit *unit) {
    Spray *spray = pump->spray;
    tally_lost(pump, unit->message->channel, unit->draw.end, unit->count);
    Unit *last = spray->timers[--spray->timer_count];
    if (last != unit) timer_place(spray, last, unit->timer);
    unit->timer = -1;
    unit->message->flow->flying_bytes -= unit->bytes;
    flow_stir(spray, unit->message->flow);
}

static Unit *unit_new(Message *message, int first, int count) {
    Unit *unit = resize(NULL, sizeof(Unit));
    *unit = (Unit){.message = message, .first = first, .count = count, .timer = -1};
    list_init(&unit->in_message), list_init(&unit->late);
    list_put(&message->units, &unit->in_message);
    return unit;
}

/* One that is still in flight has only been passed by the receipt that ended its message. */
void unit_end(Pump *pump, Unit *unit) {
    if (unit->timer >= 0) {
        way_keep(unit->message->channel, unit->draw, unit->sent_s, NAN);
        land(pump, unit);
    }
    list_remove(&unit->in_message), list_remove(&unit->late);
    free(unit);
}

/* Sending */

/* A frame that scouts have gone ahead of takes one way in any case. */
static int most_pieces(const Spray *spray, const Message *message) {
    const Channel *channel = message->channel;
    const Flow *flow = message->flow;
    double bytes = fmin(fmax(UNIT_S * channel->bytes_per_s, LEAST_UNIT_BYTES), flow->window_bytes / WINDOW_UNITS);
    if (channel->ahead.is_open && queues_show(spray, flow)) bytes = fmax(bytes, flow->queue_s * channel->bytes_per_s);
    bytes = fmin(bytes, spray->given.burst_bytes);
    return (int)within(bytes / (message->piece_bytes + (int)sizeof(Head)), 1, MOST_BURST);
}

static bool is_silent(Pump *pump, Channel *channel) {
    double now_s = clock_s(pump);
    if (ways_are_in_doubt(pump->spray, channel, now_s)) channel_fall_silent(pump, channel, now_s);
    return channel->silent_s;
}

static bool is_too_coarse(const Spray *spray, const Message *message) {
    return LESSER(message->length, message->piece_bytes) > size_of_pieces(spray, message->channel);
}

/* NULL if it is not to go now. A message's units are of about one size. */
static Unit *cut_fresh(Pump *pump, Message *message) {
    if (is_silent(pump, message->channel)) return message_queue(message, &message->channel->waiting), NULL;
    if (message_lies_in_rank(message) && !message_is_wanted(pump, message)) return message_end(pump, message), NULL;
    if (is_too_coarse(pump->spray, message)) return message_recut(pump, message), NULL;
    int left = message->piece_count - message->next, most = most_pieces(pump->spray, message);
    int units = (left + most - 1) / most;
    message->moved_s = clock_s(pump);
    Unit *unit = unit_new(message, message->next, (left + units - 1) / units);
    Node *place = message->line.next;
    message_queue(message, NULL);
    if ((message->next += unit->count) < message->piece_count) message_queue(message, place);
    channel_review(pump, message->channel);
    return unit;
}

/* Leaves an overdue unit with its first run of missing pieces. NULL if it is not to go now. */
static Unit *cut_late(Pump *pump, Unit *unit) {
    Message *message = unit->message;
    int end = unit->first + unit->count, count = 0, most = most_pieces(pump->spray, message);
    if (!message_is_wanted(pump, message)) return message_end(pump, message), NULL;
    if (is_too_coarse(pump->spray, message)) return message_recut(pump, message), NULL;
    /* Echoes show only that its host lives. A break gives this host's frames back to Python, and relayed ones to their senders. */
    if (unit->tries >= STUCK_TRIES && clock_s(pump) > message->moved_s + STUCK_S)
        return connection_break(pump, message->channel->connection, ETIMEDOUT), NULL;
    if (is_silent(pump, message->channel)) return list_put(&message->channel->parked, &unit->late), NULL;
    while (unit->first < end && has_bit(message->got, unit->first)) unit->first++;
    while (unit->first + count < end && count < most && !has_bit(message->got, unit->first + count)) count++;
    if (!count) return unit_end(pump, unit), NULL;
    if (unit->first + count < end) {
        Unit *rest = unit_new(message, unit->first + count, end - unit->first - count);
        rest->tries = unit->tries, rest->due_s = unit->due_s;
        list_put(&unit->late, &rest->late);
    }
    unit->count = count;
    list_remove(&unit->late);
    return unit;
}

static Unit *next_unit(Pump *pump, Flow *flow, double now_s) {
    while (flow->flying_bytes < flow->window_bytes) {
        Unit *late = list_empty(&flow->late) ? NULL : OWNER(flow->late.next, Unit, late), *unit;
        bool has_fresh = !list_empty(&flow->fresh), is_ending = !has_fresh && !flow_expects_more(flow);
        double late_s = !late ? INFINITY : is_ending ? now_s : late->due_s;
        double at_s = fmax(has_fresh ? now_s : late_s, flow->free_s);
        if (at_s > now_s) {
            pump->spray->wake_s = fmin(pump->spray->wake_s, flow->wake_s = fmin(flow->wake_s, at_s));
            break;
        }
        if ((unit = late_s <= now_s ? cut_late(pump, late) : cut_fresh(pump, OWNER(flow->fresh.next, Message, line)))) return unit;
    }
    return NULL;
}

static double patience_s(Spray *spray, const Unit *unit) {
    Channel *channel = unit->message->channel;
    double first_s = delay_patience_s(spray, channel, unit->message->flow, unit->bytes);
    if (unit->tries < 2) return first_s;
    return fmax(first_s, BACK_OFF * channel->trip_s);
}

static void launch(Pump *pump, Unit *unit, Burst *burst, double now_s) {
    Spray *spray = pump->spray;
    Message *message = unit->message;
    Channel *channel = message->channel;
    Flow *flow = message->flow;
    unit->bytes = pieces_bytes(message->length, message->piece_bytes, unit->first, unit->count);
    way_choose(pump, unit, now_s);
    size_widen(pump, channel, unit->draw, now_s);
    unit->sent_s = now_s, unit->due_s = now_s + patience_s(spray, unit), unit->tries++;
    take_off(spray, unit);
    TALLY(pump, channel->ends[unit->draw.end].lane + SOURCE_AT, sent, unit->count);
    if (!is_unpaced(spray, flow))
        flow->free_s = fmax(flow->free_s, now_s - 3 * spray->noise_s) + unit->bytes * flow->trip_s / (slackened(flow, CATCH_UP) * flow->window_bytes);
    *burst = (Burst){
        .way = way_of(channel, unit->draw),
        .count = unit->count,
        .is_single = is_single(channel),
        .datagram_bytes = sizeof(Head) + (size_t)LESSER(message->piece_bytes, unit->bytes),
        .bytes = (size_t)unit->bytes + (size_t)unit->count * sizeof(Head),
        .head = {
            .label = {0, 0, ticks(now_s), channel->id, message->number, PIECE, unit->draw.port, unit->draw.end, (uint8_t)unit->count},
            .length = (uint32_t)message->length & 0xFFFFFF,
            .speed = speed_of(channel->bytes_per_s) & 0x7Fu,
            .is_free = now_s < channel->free_s,
            .piece = (uint16_t)unit->first,
            .piece_bytes = (uint16_t)message->piece_bytes,
            .behind = (uint16_t)(message->number - channel->oldest),
            .flow = flow->step,
            .progress = (uint16_t)(within(flow->progress, 0, 1) * UINT16_MAX),
            .home = (uint16_t)spray->given.home,
        },
        .body = message->body,
        .rest = message->rest,
    };
    message->body->borrowers++;
    if (message->rest) message->rest->borrowers++;
    if (!message_lies_in_rank(message)) return;
    Header header = header_of(message->body->bytes);
    (burst->run = send_named(pump, &header)->run)->busy++;
}

bool spray_is_ready(const Pump *pump) {
    return pump->spray && (pump->spray->reply_count || !list_empty(&pump->spray->stirred));
}

/* Replies go first, since they are timed. Then the flows take turns. */
int spray_take(Pump *pump, Burst *bursts, int most) {
    Spray *spray = pump->spray;
    double now_s = clock_s(pump);
    int count = 0;
    while (count < most && spray_is_ready(pump)) {
        if (spray->reply_count) {
            Burst *reply = &bursts[count++];
            *reply = spray->replies[spray->reply_first];
            spray->reply_first = (spray->reply_first + 1) & (spray->reply_room - 1), spray->reply_count--;
            if (reply->label.kind == SCOUT) reply->label.stamp = ticks(now_s);
            else reply->receipt.held_s = (float)(now_s - reply->receipt.arrived_s);
            continue;
        }
        Flow *flow = OWNER(spray->stirred.next, Flow, stirred);
        Unit *unit = next_unit(pump, flow, now_s);
        if (unit) launch(pump, unit, &bursts[count++], now_s), list_put(&spray->stirred, &flow->stirred);
        else flow_admit(pump, flow), list_remove(&flow->stirred);
    }
    return count;
}

void spray_sent(Pump *pump, Burst *bursts, int count) {
    for (Burst *burst = bursts; burst < bursts + count; burst++) {
        buffer_give(pump, burst->body), buffer_give(pump, burst->rest);
        if (burst->run) run_leave(pump, burst->run);
    }
}

/* Hearing */

static void defer(Spray *spray, Unit *unit, double at_s) {
    unit->due_s = at_s;
    list_put(&unit->message->flow->late, &unit->late);
    flow_stir(spray, unit->message->flow);
}

static int missing_of(const Unit *unit) {
    int missing = 0;
    for (int i = 0; i < unit->count; i++) missing += !has_bit(unit->message->got, unit->first + i);
    return missing;
}

static void overdue(Pump *pump, Unit *unit, double now_s) {
    Spray *spray = pump->spray;
    Channel *channel = unit->message->channel;
    Flow *flow = unit->message->flow;
    land(pump, unit);
    int bytes = unit->bytes * missing_of(unit) / unit->count;
    if (unit->sent_s >= spray->wary_s) flow_lost(spray, unit->message, bytes);
    way_lost(pump, unit, now_s);
    size_lost(pump, unit, now_s);
    gauge_lost(pump, unit->message, unit->draw, bytes);
    if (unit->tries >= SILENT_TRIES && channel->heard_s < unit->sent_s) channel_fall_silent(pump, channel, now_s);
    bool is_awaited = flow->run && flow->run->program->arithmetic.type != NO_SUM;
    defer(spray, unit, is_awaited ? now_s : unit->sent_s + DEFERRAL * flow->queue_s);
}

static Unit *unit_for(const Message *message, const Receipt *receipt) {
    EACH(node, &message->units) {
        Unit *unit = OWNER(node, Unit, in_message);
        if (unit->first == receipt->first && ticks(unit->sent_s) == receipt->label.stamp) return unit;
    }
    return NULL;
}

static int count_news(const Message *message, const Receipt *receipt) {
    int news = 0;
    for (int i = 0; i < MOST_BURST && receipt->first + i < message->next; i++)
        news += receipt->got >> i & 1 && !has_bit(message->got, receipt->first + i);
    return news;
}

static void take_news(Message *message, const Receipt *receipt) {
    message->missing -= count_news(message, receipt);
    for (int i = 0; i < MOST_BURST && receipt->first + i < message->next; i++)
        if (receipt->got >> i & 1) set_bit(message->got, receipt->first + i);
}

/* Its receiver has lost the pieces that it had, as by a restart. */
static void start_again(Pump *pump, Message *message) {
    EACH(node, &message->units) unit_end(pump, OWNER(node, Unit, in_message));
    memset(message->got, 0, bits_bytes(message->piece_count));
    message_queue(message, NULL);
    message->next = 0, message->missing = message->piece_count;
    message_queue(message, &message->flow->fresh);
    flow_stir(pump->spray, message->flow);
}

/* Its pieces take one way, and so keep their order: those that the last has passed are lost. */
static void answer(Pump *pump, Unit *unit, bool is_whole, Delay delay, double now_s) {
    Message *message = unit->message;
    int lost = is_whole ? 0 : missing_of(unit);
    if (lost) gauge_lost(pump, message, unit->draw, unit->bytes * lost / unit->count);
    way_report(pump, message->channel, unit->draw, unit->bytes, delay.queue_s + pump->spray->noise_s);
    if (unit->timer >= 0) way_answered(pump, unit, delay.queue_s, delay.trip_s), land(pump, unit);
    if (lost) flow_lost(pump->spray, message, unit->bytes * lost / unit->count), defer(pump->spray, unit, now_s);
    else unit_end(pump, unit);
}

void unit_hear(Pump *pump, const Receipt *receipt, double arrived_s) {
    Spray *spray = pump->spray;
    Channel *channel = channel_named(pump, receipt->label.channel, false);
    if (!channel) return;
    double now_s = clock_s(pump);
    bool is_in_time = (int32_t)(ticks(arrived_s) - receipt->label.stamp) * STAMP_S < fmax(channel->gap_s, TURN_S);
    if (receipt->label.kind == ECHO && channel->silent_s && is_in_time) ways_budget(pump, FINDERS_SCOUTS);
    if (receipt->label.kind == ECHO || receipt->label.count) channel->held_s = receipt->held_s;
    channel_hear(pump, channel, now_s);
    if (receipt->label.kind == ECHO) return ways_echoed(pump, channel, receipt, arrived_s);
    Message *message = message_of(channel, receipt->label.message);
    bool is_known = message && receipt->first < message->next;
    if (is_known) size_passed(message, receipt);
    if (!receipt->label.count && !receipt->verdict) {
        if (is_known && count_news(message, receipt) < message->missing) take_news(message, receipt);
        return;
    }
    int bytes = is_known ? pieces_bytes(message->length, message->piece_bytes, receipt->first, receipt->label.count) : 0;
    Delay delay = delay_measure(spray, channel, receipt, bytes, arrived_s);
    delay.trip_s += fmin(now_s - arrived_s, MOST_HELD_S);
    front_learn(spray, channel, receipt, delay);
    tally_lost(pump, channel, receipt->label.end,
               receipt->verdict >= WHOLE_MESSAGE ? -receipt->label.count : -__builtin_popcountll(receipt->got));
    delay_learn(spray, channel, is_known ? message->flow : &spray->prompt, delay);
    if (!is_known) return;
    Unit *unit = unit_for(message, receipt);
    bool is_whole = receipt->verdict >= WHOLE_MESSAGE;
    int news = count_news(message, receipt);
    if (news || is_whole) message->moved_s = channel->connection->heard_s = channel->connection->moved_s = now_s;
    /* Only a verdict ends a message. Another thread may be about to give it, so the first time, the unit waits. */
    if (!is_whole && news == message->missing) {
        if (unit && unit->tries > 1) start_again(pump, message);
        return;
    }
    take_news(message, receipt);
    spray->budget += bytes / BYTES_A_SCOUT;
    Draw draw = {receipt->label.end, receipt->label.port};
    gauge_arrived(pump, channel, message->flow, draw, bytes, delay);
    if (!unit || unit->timer < 0) gauge_lost(pump, message, draw, -bytes);
    if (!unit || unit->timer < 0) flow_lost(pump->spray, message, -bytes);
    flow_answered(spray, message->flow, channel, bytes, delay);
    if (unit) answer(pump, unit, is_whole, delay, now_s);
    if (is_whole) message_settle(pump, message, receipt, arrived_s);
}

/* Does what the clock asks for. Returns when it next will. */
double spray_look(Pump *pump, double now_s) {
    Spray *spray = pump->spray;
    if (!spray) return INFINITY;
    while (spray->timer_count && spray->timers[0]->due_s <= now_s) overdue(pump, spray->timers[0], now_s);
    if (spray->wake_s <= now_s) {
        spray->wake_s = INFINITY;
        flow_stir(spray, &spray->prompt);
        EACH(node, &spray->flows) {
            Flow *flow = OWNER(node, Flow, node);
            if (flow->wake_s <= now_s) flow->wake_s = INFINITY, flow_stir(spray, flow);
            spray->wake_s = fmin(spray->wake_s, flow->wake_s);
        }
    }
    EACH(node, &spray->stirred) flow_admit(pump, OWNER(node, Flow, stirred));
    double next_s = fmin(fmin(channels_look(pump, now_s), arrivals_look(pump, now_s)), spray->wake_s);
    if (!pump->most_threads && !spray->is_announced && spray_is_ready(pump)) {
        spray->is_announced = true;
        post(pump, (Event){.kind = OUTPUT});
    }
    return spray->timer_count ? fmin(next_s, spray->timers[0]->due_s) : next_s;
}
