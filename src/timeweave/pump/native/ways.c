/* Which way a unit takes. No host knows which links a way crosses, only how it has lately fared.
 *
 * A way is used again once its unit is answered, so a slow way gets few units and a dead one none.
 * Scouts try new ways beside the units, so that no payload has to, and a way gives place to a scout's
 * that was quicker.
 *
 * A dead switch takes most ways with it, and each payload that tried one would hold the window for a
 * timeout. So once many units are overdue the host is *wary*: scouts alone try ways, the old ones too,
 * until nearly all scouts are answered again.
 *
 * The ways that a host keeps all avoid what is dead, so they would never show that it has healed. Scouts
 * therefore go on trying a dead way, and once it answers, all ways to that rack are drawn anew.
 */
#include "spray.h"

Way way_of(const Channel *channel, Draw draw) {
    Way way = {.port = draw.port};
    memcpy(way.lane, channel->ends[draw.end].lane, LANE_BYTES);
    return way;
}

void way_report(Pump *pump, const Channel *channel, Draw draw, int bytes, double queue_s) {
    int path = channel->ends[draw.end].path;
    Net *net = path < 0 ? NULL : net_of(pump, channel->net);
    if (net && path < net->path_count) net_note_unit(net, path, draw.port, bytes, queue_s, clock_s(pump));
}

static Idle *idle_at(const Channel *channel, uint32_t place) {
    return &channel->idle[(channel->idle_first + place) & (channel->idle_room - 1)];
}

static Draw draw_new(Spray *spray, const Channel *channel) {
    double sum = 0;
    for (int i = 0; i < channel->end_count; i++) sum += channel->ends[i].weight;
    Draw draw = {.port = (uint8_t)(spray_bits(spray) % (uint64_t)spray->given.ports)};
    sum *= spray_chance(spray);
    for (int i = 0; i < channel->end_count && sum >= 0; sum -= channel->ends[i++].weight)
        if (channel->ends[i].weight) draw.end = (uint8_t)i;
    return draw;
}

static Draw allowed(const Spray *spray, const Channel *channel, Draw draw, double now_s) {
    return now_s < channel->free_s ? draw : (Draw){draw.end, allowed_port(spray, channel->ends[draw.end].lane, draw.port)};
}

static bool has_dead_ways(Spray *spray, Channel *channel, double now_s) {
    const Region *region = region_of(spray, channel);
    return spray->wary_s || (region->dead_s > region->healed_s && now_s < region->dead_s + STUCK_S);
}

bool ways_are_in_doubt(Spray *spray, Channel *channel, double now_s) {
    if (is_accepted(channel) || !has_dead_ways(spray, channel, now_s)) return false;
    if (channel->heard_s < spray->wary_s) channel->has_good = false, channel->idle_count = 0;
    return !channel->has_good;
}

/* Whether a scout's way was drawn by chance, so that it tells how ways fare at large. */
static bool is_fair(const Channel *channel, Draw draw, int errand) {
    return errand == BESIDE || (errand == BEFORE && !is_same(draw, channel->ahead.usual));
}

static void count_echo(Spray *spray, double sent_s, double now_s) {
    if (!spray->wary_s || sent_s < fmax(spray->counted_s, spray->wary_s) || ++spray->echoes < WARY_SCOUTS) return;
    if (spray->echoes > WARY_UNTIL * spray->scouts) spray->wary_s = spray->overdue = 0, spray->healed_s = now_s;
    spray->scouts = spray->echoes = 0, spray->counted_s = now_s;
}

double ways_budget(Pump *pump, double gain) {
    Spray *spray = pump->spray;
    double now_s = clock_s(pump), rested_s = fmax(now_s - spray->budget_s, 0);
    spray->budget_s = now_s;
    return spray->budget = within(spray->budget + gain + SCOUTS_PER_S * rested_s, 0, MOST_SCOUTS);
}

static bool has_scouts_to_spare(Pump *pump) { return ways_budget(pump, 0) > MOST_SCOUTS / 2; }

/* One that goes ahead of a frame names that frame's flow. */
Burst *way_scout(Pump *pump, const Channel *channel, Draw draw, int errand, const Flow *flow) {
    Spray *spray = pump->spray;
    double now_s = clock_s(pump);
    draw = allowed(spray, channel, draw, now_s);
    ways_budget(pump, -1);
    spray->scouts += spray->wary_s && is_fair(channel, draw, errand);
    Burst *burst = spray_reply(spray);
    if (!burst) return NULL;
    Label label = {.channel = channel->id, .message = (uint32_t)errand, .kind = SCOUT, .port = draw.port, .end = draw.end};
    *burst = (Burst){.way = way_of(channel, draw), .count = 1, .datagram_bytes = sizeof(Head), .bytes = sizeof(Head),
                     .head = {.label = label, .is_free = now_s < channel->free_s, .flow = flow ? flow->step : 0,
                              .home = (uint16_t)spray->given.home}};
    memcpy(&burst->head.address, burst->way.lane + SOURCE_AT, sizeof burst->head.address);
    if (!burst->head.address) burst->head.address = spray->given.address;
    return burst;
}

void ways_scout(Pump *pump, Channel *channel, int count) {
    count = (int)within(VOLLEY_SHARE * ways_budget(pump, 0), 1, count);
    while (count--) way_scout(pump, channel, draw_new(pump->spray, channel), BESIDE, NULL);
}

static double fullness(Spray *spray, Channel *channel, const Flow *flow) {
    return region_of(spray, channel)->queue_s / delay_target_s(spray, channel, flow);
}

/* Among many hosts, a pair's frames are far apart, and the queues that the last one met are long gone.
 * Ways that moved by those would swing from link to link.
 */
void ways_look_ahead(Pump *pump, Channel *channel, const Flow *flow, double left_s) {
    Spray *spray = pump->spray;
    double now_s = clock_s(pump);
    if (channel->silent_s || now_s < fmax(channel->used_s, channel->ahead.sent_s) + FRESH_TRIPS * flow->trip_s) return;
    bool shows = queues_show(spray, flow);
    if (shows && (channel->frames > flow->sparse_frames || left_s < 2 * channel->latency_s)) return;
    if (!shows && channel->has_good && spray_chance(spray) > AHEAD_SCOUTING * fmax(fullness(spray, channel, flow), 0.01)) return;
    if (!has_scouts_to_spare(pump)) return;
    bool keeps = !shows || has_dead_ways(spray, channel, now_s) || spray_chance(spray) < AHEAD_KEEPING;
    if (!keeps || !(channel->idle_count || channel->has_good)) channel->ahead.usual = draw_new(spray, channel);
    else channel->ahead.usual = channel->idle_count ? idle_at(channel, 0)->draw : channel->good;
    channel->ahead.has_more = false;
    channel->ahead.sent_s = now_s, channel->ahead.usual_s = channel->ahead.best_s = INFINITY, channel->ahead.is_open = true;
    way_scout(pump, channel, channel->ahead.usual, BEFORE, flow);
    way_scout(pump, channel, draw_new(spray, channel), BEFORE, flow);
}

double ways_ready_s(Pump *pump, Channel *channel, const Flow *flow) {
    if (!channel->ahead.is_open || channel->silent_s || fmin(channel->ahead.usual_s, channel->ahead.best_s) < INFINITY) return 0;
    double wait_s = flow->usual_trip_s + AHEAD_WAIT * flow->deepest_s;
    if (!channel->ahead.has_more && clock_s(pump) >= channel->ahead.sent_s + wait_s) {
        for (int i = 0; i < SILENT_SCOUTS && has_scouts_to_spare(pump); i++) way_scout(pump, channel, draw_new(pump->spray, channel), BEFORE, flow);
        channel->ahead.has_more = true;
    }
    return channel->ahead.sent_s + (1 + channel->ahead.has_more) * wait_s;
}

/* Where queues show, the frame takes either of its scouts' ways, and the quicker is only the likelier. */
static void follow_scouts(Spray *spray, Channel *channel, const Flow *flow, double now_s) {
    double best_s = channel->ahead.best_s, chance = spray_chance(spray);
    channel->ahead.is_open = false, channel->ahead.bytes = SCOUTED_BYTES;
    if (queues_show(spray, flow)) {
        bool moves = best_s < INFINITY && chance * (1 + exp((best_s - channel->ahead.usual_s) / (AHEAD_SCALE * flow->deepest_s))) < 1;
        if (!moves) channel->ahead.best = channel->ahead.usual;
        if (!moves && channel->ahead.usual_s == INFINITY && channel->has_good) channel->ahead.best = channel->good;
        channel->idle_count = 0;
        return;
    }
    double usual_s = fmin(channel->ahead.usual_s, now_s - channel->ahead.sent_s); /* if its scout is not back */
    double gain_s = fmax(usual_s - fmax(best_s, 0) - SURE_NOISES * spray->noise_s, 0);
    double share = gain_s / (fmax(usual_s, 0) + delay_target_s(spray, channel, flow));
    if (chance >= AHEAD_MOVING * gain_s / flow->trip_s + AHEAD_JUMPING * share * share * share * share) channel->ahead.bytes = 0;
}

static void probe_lost(Pump *pump, Channel *channel, const Flow *flow, double now_s) {
    Spray *spray = pump->spray;
    double probed_s = channel->lost.probed_s;
    if (!probed_s || channel->heard_s < probed_s || now_s < probed_s + delay_patience_s(spray, channel, flow, CHEAP_BYTES)) return;
    Region *region = region_of(spray, channel);
    if (probed_s < region->healed_s) channel->lost.misses = 0;
    if (channel->lost.misses++ >= DEAD_PROBES) region->dead_s = now_s;
    channel->lost.probed_s = now_s;
    way_scout(pump, channel, channel->lost.draw, PROBE, NULL);
}

/* An answer to an earlier probe shows that the way was only slow. */
static void hear_probe(Spray *spray, Channel *channel, Draw draw, double sent_s, double now_s) {
    Region *region = region_of(spray, channel);
    if (!is_same(draw, channel->lost.draw)) return;
    bool was_dead = channel->lost.misses > DEAD_PROBES && sent_s > channel->lost.probed_s - 2 * STAMP_S;
    if (was_dead && region->dead_s > region->healed_s) region->healed_s = now_s, spray->wary_s = spray->overdue = 0;
    channel->lost.probed_s = channel->lost.misses = 0;
}

void way_keep(Channel *channel, Draw draw, double used_s, double queue_s) {
    if (is_accepted(channel) || channel->idle_count == MOST_IDLE_WAYS) return;
    if (channel->idle_count == channel->idle_room) {
        uint32_t room = channel->idle_room;
        channel->idle = resize(channel->idle, (channel->idle_room = room ? 2 * room : 4) * sizeof(Idle));
        memmove(channel->idle + room, channel->idle, channel->idle_first * sizeof(Idle));
    }
    *idle_at(channel, channel->idle_count++) = (Idle){draw, ticks(used_s), (float)queue_s};
}

static void trust(Channel *channel, Draw draw, double used_s, double queue_s) {
    channel->good = draw, channel->has_good = true;
    way_keep(channel, draw, used_s, queue_s);
}

/* An answer goes back the way that the latest piece came. */
void way_arrived(Channel *channel, const uint8_t *back, const Label *label) {
    if (label->end >= channel->end_count) channel->ends = resize(channel->ends, (label->end + 1u) * sizeof(End));
    while (channel->end_count <= label->end) channel->ends[channel->end_count++] = (End){.path = -1};
    memcpy(channel->ends[label->end].lane, back, LANE_BYTES);
    channel->ends[label->end].weight = 1;
    channel->good = (Draw){label->end, label->port}, channel->has_good = true;
}

void way_choose(Pump *pump, Unit *unit, double now_s) {
    Spray *spray = pump->spray;
    Channel *channel = unit->message->channel;
    const Flow *flow = unit->message->flow;
    double healed_s = fmax(spray->healed_s, region_of(spray, channel)->healed_s);
    if (channel->used_s < healed_s && !is_accepted(channel)) channel->idle_count = channel->has_good = false;
    probe_lost(pump, channel, flow, now_s);
    if (!unit->tries && channel->ahead.is_open) follow_scouts(spray, channel, flow, now_s);
    bool is_scouted = !unit->tries && channel->ahead.bytes > 0;
    channel->ahead.bytes -= unit->bytes, channel->used_s = now_s;
    unit->rested_s = 0, unit->last_queue_s = NAN;
    if (channel->has_good && (unit->tries || is_accepted(channel))) {
        unit->draw = channel->good;
    } else if (channel->idle_count) {
        Idle idle = *idle_at(channel, 0);
        channel->idle_first = (channel->idle_first + 1) & (channel->idle_room - 1), channel->idle_count--;
        unit->draw = idle.draw, unit->rested_s = fmin((ticks(now_s) - idle.used) * STAMP_S, flow->span_s);
        unit->last_queue_s = idle.queue_s;
    } else {
        unit->draw = channel->has_good && (spray_chance(spray) < CLONING || has_dead_ways(spray, channel, now_s)) ? channel->good
                                                                                                                  : draw_new(spray, channel);
    }
    if (is_scouted) unit->draw = channel->ahead.best, unit->last_queue_s = NAN;
    unit->draw = allowed(spray, channel, unit->draw, now_s);
    if (!is_scouted && !is_accepted(channel) && spray_chance(spray) < SCOUTING * within(fullness(spray, channel, flow), 0.1, 1) && has_scouts_to_spare(pump))
        ways_scout(pump, channel, 1);
}

/* If all of a slow link's senders left it at once, they would only carry its queue to another. So the
 * chance to move is about the share of a way's time that its queue would otherwise take.
 */
void way_answered(Pump *pump, const Unit *unit, double queue_s, double trip_s) {
    Spray *spray = pump->spray;
    Channel *channel = unit->message->channel;
    spray->overdue -= spray->overdue / WARY_UNITS;
    double target_s = delay_target_s(spray, channel, unit->message->flow);
    if (queue_s > fmax(region_of(spray, channel)->seen_s, 0) + CRAWLING * (target_s + spray->noise_s)) {
        if (is_same(channel->good, unit->draw)) channel->has_good = false;
        if (channel->has_good) way_keep(channel, channel->good, unit->sent_s, NAN);
        else ways_scout(pump, channel, LOSS_SCOUTS);
        return;
    }
    double gain_s = channel->rival_s >= unit->sent_s - 2 * STAMP_S ? fmax(queue_s - channel->rival_queue_s - SURE_NOISES * spray->noise_s, 0) : 0;
    double share = gain_s / (fmax(queue_s, 0) + target_s);
    double chance = MOVING * gain_s / (unit->rested_s + trip_s) + JUMPING * share * share * share * share;
    bool moves = gain_s && spray_chance(spray) < chance;
    trust(channel, moves ? channel->rival : unit->draw, unit->sent_s, moves ? NAN : queue_s);
    bool is_recent = !is_unpaced(spray, unit->message->flow) && unit->rested_s < 2 * unit->message->flow->trip_s;
    if (is_recent && !isnan(unit->last_queue_s)) delay_note_noise(spray, queue_s - unit->last_queue_s);
    if (moves) channel->rival_s = 0;
}

void way_lost(Pump *pump, const Unit *unit, double now_s) {
    Channel *channel = unit->message->channel;
    Spray *spray = pump->spray;
    uint32_t kept = 0;
    bool is_queued = region_of(spray, channel)->seen_s > WARY_QUEUE * delay_target_s(spray, channel, unit->message->flow);
    if (unit->tries == 1 && !is_queued) spray->overdue += (1 - spray->overdue) / WARY_UNITS;
    if (spray->overdue > WARY_FROM && !spray->wary_s) spray->wary_s = now_s, flows_reopen(spray);
    way_report(pump, channel, unit->draw, unit->bytes, -1);
    delay_note_loss(pump->spray, channel, unit->message->flow);
    if (is_same(channel->ahead.best, unit->draw)) channel->ahead.bytes = 0;
    if (!channel->lost.probed_s && !is_accepted(channel)) channel->lost.draw = unit->draw, channel->lost.probed_s = unit->sent_s;
    for (uint32_t i = 0; i < channel->idle_count; i++)
        if (!is_same(idle_at(channel, i)->draw, unit->draw)) *idle_at(channel, kept++) = *idle_at(channel, i);
    channel->idle_count = kept;
    if (is_same(channel->good, unit->draw)) channel->has_good = false;
    if (!channel->has_good && kept) channel->good = idle_at(channel, kept - 1)->draw, channel->has_good = true;
    if (channel->rival_s >= unit->sent_s - 2 * STAMP_S) trust(channel, channel->rival, now_s, NAN), channel->rival_s = 0;
    else if (!channel->silent_s) ways_scout(pump, channel, LOSS_SCOUTS);
}

void ways_echoed(Pump *pump, Channel *channel, const Receipt *echo, double arrived_s) {
    Spray *spray = pump->spray;
    Draw draw = {echo->label.end, echo->label.port};
    if (draw.end >= channel->end_count) return;
    if (echo->label.message % ERRANDS == SIZED) return size_echoed(spray, channel, &echo->label);
    Delay delay = delay_measure(spray, channel, echo, 0, arrived_s);
    int errand = (int)echo->label.message;
    if (errand == PROBE) return hear_probe(spray, channel, draw, delay.sent_s, arrived_s);
    front_learn(spray, channel, echo, delay);
    if (is_fair(channel, draw, errand)) gauge_arrived(pump, channel, &spray->prompt, draw, 0, delay), count_echo(spray, delay.sent_s, arrived_s);
    if (errand == BEFORE && delay.sent_s > channel->ahead.sent_s - 2 * STAMP_S) {
        if (is_same(draw, channel->ahead.usual)) channel->ahead.usual_s = delay.queue_s;
        else if (delay.queue_s < channel->ahead.best_s) channel->ahead.best = draw, channel->ahead.best_s = delay.queue_s;
    }
    /* Else a host that waits long for each lost unit would never learn that the queues have gone. */
    bool is_stale = delay.sent_s > region_of(spray, channel)->learned_s + STALE_TRIPS * delay.trip_s;
    if (!channel->has_good || is_stale) delay_learn(spray, channel, &spray->prompt, delay);
    if (!channel->has_good) {
        trust(channel, draw, delay.sent_s, NAN);
    } else if (errand == BESIDE && delay.sent_s > channel->rival_s && delay.trip_s < delay_patience_s(spray, channel, &spray->prompt, CHEAP_BYTES)) {
        channel->rival = draw, channel->rival_s = delay.sent_s, channel->rival_queue_s = fmax(delay.queue_s, 0);
    }
}
