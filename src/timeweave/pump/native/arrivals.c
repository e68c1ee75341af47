/* The receiver's side of a channel: it puts messages together, and answers each unit.
 *
 * It remembers the verdict on a message for as long as the sender has that open, since a receipt may be
 * lost. Whatever it forgets costs only time: a frame that comes twice is placed once.
 */
#include "spray.h"

enum { MOST_MESSAGE_BYTES = MAX_FRAME_BYTES + (128 << 10), LEAST_PIECE_BYTES = 128 };
enum { STALE_MESSAGES = 1 << 20 }; /* a number that is further behind is of a new count */
enum { BEING_READ = 1 };           /* in place of a verdict */
enum { LOCKED_BYTES = 2 << 10 };   /* are copied sooner than the lock is given up and taken again */

static void partial_leave(Pump *pump, Partial *partial) {
    if (!partial || --partial->users) return;
    pump->spray->partial_count--;
    list_remove(&partial->cut_short);
    buffer_give(pump, partial->buffer);
    free(partial);
}

static void slot_clear(Pump *pump, Slot *slot) {
    partial_leave(pump, slot->partial);
    *slot = (Slot){0};
}

void slots_clear(Pump *pump, Channel *channel, bool only_partial) {
    for (Slot *slot = channel->slots; channel->slot_room && slot < channel->slots + channel->slot_room; slot++)
        if (slot->partial || !only_partial) slot_clear(pump, slot);
}

static Slot *slot_of(const Channel *channel, uint32_t number) {
    return number - channel->base < channel->slot_room ? &channel->slots[number & (channel->slot_room - 1)] : NULL;
}

/* NULL if its sender has ended that message. */
static Slot *slot_for(Pump *pump, Channel *channel, const Head *head) {
    uint32_t number = head->label.message, oldest = number - head->behind;
    int32_t ahead = (int32_t)(oldest - channel->base);
    if (!channel->slot_room || ahead >= (int32_t)channel->slot_room || ahead < -STALE_MESSAGES)
        slots_clear(pump, channel, false), channel->base = oldest, ahead = 0;
    while (ahead-- > 0) slot_clear(pump, slot_of(channel, channel->base)), channel->base++;
    if (number - channel->base >= MOST_OPEN) return NULL;
    while (!slot_of(channel, number)) {
        uint32_t room = channel->slot_room ? 2 * channel->slot_room : 4;
        Slot *slots = zeroed(room * sizeof(Slot));
        for (uint32_t i = 0; i < channel->slot_room; i++) slots[(channel->base + i) & (room - 1)] = *slot_of(channel, channel->base + i);
        free(channel->slots);
        channel->slots = slots, channel->slot_room = room;
    }
    return slot_of(channel, number);
}

static int piece_count(const Head *head) { return (head->length + head->piece_bytes - 1) / head->piece_bytes; }

static Partial *partial_for(Pump *pump, Slot *slot, const Head *head) {
    Partial *partial = slot->partial;
    if (partial) return partial->buffer->length == head->length && partial->piece_bytes == head->piece_bytes ? partial : NULL;
    Buffer *buffer = buffer_try(pump, head->length);
    if (!buffer) return NULL;
    partial = slot->partial = zeroed(sizeof(Partial) + bits_bytes(piece_count(head)));
    *partial = (Partial){.buffer = buffer, .piece_bytes = head->piece_bytes, .missing = piece_count(head), .users = 1};
    pump->spray->partial_count++;
    list_init(&partial->cut_short);
    return partial;
}

static void reply(Pump *pump, const uint8_t *back, const Head *head, Receipt receipt) {
    Label label = head->label;
    Burst *burst = spray_reply(pump->spray);
    if (!burst) return;
    receipt.label = label;
    front_tell(pump->spray, head->flow, &receipt);
    receipt.label.channel ^= 1, receipt.label.kind = label.kind == SCOUT ? ECHO : RECEIPT;
    *burst = (Burst){.way.port = (uint8_t)(label.port % pump->spray->given.ports), .count = 1,
                     .datagram_bytes = sizeof receipt, .bytes = sizeof receipt, .receipt = receipt};
    memcpy(burst->way.lane, back, LANE_BYTES);
    if (!head->is_free) burst->way.port = allowed_port(pump->spray, back, burst->way.port);
}

/* A full queue drops a unit's last pieces, and its sender would send all of it again. This receipt has no count. */
static void tell_what_came(Pump *pump, Partial *partial) {
    Receipt receipt = {.arrived_s = partial->arrived_s, .first = partial->head.piece};
    for (int i = 0; i < MOST_BURST && receipt.first + i < piece_count(&partial->head); i++)
        receipt.got |= (uint64_t)has_bit(partial->got, receipt.first + i) << i;
    list_remove(&partial->cut_short);
    reply(pump, partial->back, &partial->head, receipt);
}

static void note_unit(Pump *pump, Partial *partial, const uint8_t *back, const Head *head, int count, double arrived_s) {
    Spray *spray = pump->spray;
    bool waits = !list_empty(&partial->cut_short), is_same = waits && partial->head.label.stamp == head->label.stamp && partial->head.piece < head->piece;
    is_same &= head->piece + count - (head->label.count ? head->label.count : MOST_BURST) <= partial->head.piece; /* units may share a stamp */
    if (head->label.count && is_same) list_remove(&partial->cut_short);
    if (head->label.count) return;
    if (waits && !is_same) tell_what_came(pump, partial);
    if (!is_same) partial->head = *head, memcpy(partial->back, back, LANE_BYTES);
    partial->arrived_s = arrived_s;
    partial->due_s = arrived_s + spray->noise_s + SHORT_PIECES * head->piece_bytes / rate_of(head->speed);
    list_put(&spray->cut_short, &partial->cut_short);
}

double arrivals_look(Pump *pump, double now_s) {
    for (Node *list = &pump->spray->cut_short; !list_empty(list);) {
        Partial *partial = OWNER(list->next, Partial, cut_short);
        if (partial->due_s > now_s) return partial->due_s;
        tell_what_came(pump, partial);
    }
    return INFINITY;
}

/* Copies the pieces that are news. The thread that is the last to do so gets the message. */
static bool keep(Pump *pump, Partial *partial, const Head *head, int count, const uint8_t *bytes, size_t stride) {
    uint64_t news = 0;
    for (int i = 0; i < count; i++)
        if (!has_bit(partial->got, head->piece + i)) set_bit(partial->got, head->piece + i), news |= UINT64_C(1) << i;
    size_t length = (size_t)pieces_bytes(head->length, head->piece_bytes, head->piece, count);
    if (length > LOCKED_BYTES) unlock_for(pump, length);
    for (int i = 0, piece = head->piece; i < count; i++, piece++)
        if (news >> i & 1)
            piece_keep(partial->buffer->bytes + piece * head->piece_bytes, bytes + (size_t)i * stride,
                       (size_t)pieces_bytes(head->length, head->piece_bytes, piece, 1));
    if (length > LOCKED_BYTES) lock(pump);
    partial->missing -= __builtin_popcountll(news);
    return news && !partial->missing;
}

static uint16_t deliver(Pump *pump, Channel *channel, const Head *head, const uint8_t *bytes, double arrived_s) {
    Slot *slot = slot_of(channel, head->label.message);
    if (slot) slot_clear(pump, slot), slot->verdict = BEING_READ;
    unlock(pump);
    uint16_t verdict = (uint16_t)(WHOLE_MESSAGE + message_read(pump, channel->connection, bytes, head->length, arrived_s));
    lock(pump);
    if ((slot = slot_of(channel, head->label.message))) slot_clear(pump, slot), slot->verdict = verdict;
    return verdict;
}

static void take(Pump *pump, Channel *channel, const uint8_t *back, const Head *head, int count, const uint8_t *bytes,
                 size_t stride, double arrived_s) {
    Slot *slot = slot_for(pump, channel, head);
    if (!slot || slot->verdict == BEING_READ) return;
    Receipt receipt = {.arrived_s = arrived_s, .first = (uint16_t)(head->piece + count - head->label.count), .verdict = slot->verdict};
    bool answers = head->label.count, is_news = !slot->verdict;
    if (!slot->verdict && piece_count(head) == count && (count == 1 || stride == head->piece_bytes)) {
        receipt.verdict = deliver(pump, channel, head, bytes, arrived_s);
    } else if (!slot->verdict) {
        Partial *partial = partial_for(pump, slot, head);
        if (!partial) return;
        partial->users++;
        bool is_whole = keep(pump, partial, head, count, bytes, stride);
        if (is_whole) receipt.verdict = deliver(pump, channel, head, partial->buffer->bytes, arrived_s), answers = true;
        for (int i = 0; i < head->label.count; i++) receipt.got |= (uint64_t)has_bit(partial->got, receipt.first + i) << i;
        if (!is_whole) note_unit(pump, partial, back, head, count, arrived_s);
        partial_leave(pump, partial);
    }
    if (receipt.verdict == WHOLE_MESSAGE + DAMAGED && is_news) TALLY(pump, back + SOURCE_AT, damaged, 1);
    if (!head->label.count) receipt.first = head->piece;
    if (answers) reply(pump, back, head, receipt);
}

static bool is_sound(const Head *head, int count) {
    int end = head->piece + count;
    return head->length >= sizeof(Header) && head->length <= MOST_MESSAGE_BYTES && head->piece_bytes >= LEAST_PIECE_BYTES &&
           end <= piece_count(head) && head->label.count <= LESSER(end, MOST_BURST) && head->label.end < MOST_ENDS;
}

/* Behind a gateway that masquerades, the address that a datagram came from does not lead to its sender's port.
 * A channel's opener knows the true one, and its scouts tell the far host its own.
 */
static void find_way_back(const Channel *channel, const uint8_t *seen, const Head *head, uint8_t back[LANE_BYTES]) {
    int end = head->label.end;
    memcpy(back, seen, LANE_BYTES);
    if (!head->home) return;
    back[PORT_AT] = (uint8_t)head->home, back[PORT_AT + 1] = (uint8_t)(head->home >> 8);
    if (!channel) return;
    if (!is_accepted(channel) && end < channel->end_count) memcpy(back + DESTINATION_AT, channel->ends[end].lane + DESTINATION_AT, sizeof(uint32_t));
    else if (channel->addresses[end]) memcpy(back + DESTINATION_AT, &channel->addresses[end], sizeof(uint32_t));
}

void pieces_arrive(Pump *pump, const uint8_t *seen, const Head *head, int count, const uint8_t *bytes, size_t stride,
                   double arrived_s) {
    if (!is_sound(head, count)) return;
    lock(pump);
    if (pump->spray) flows_hear(pump->spray, head, arrived_s);
    Channel *channel = pump->spray ? channel_named(pump, head->label.channel, true) : NULL;
    if (channel) {
        Connection *connection = channel->connection;
        uint8_t back[LANE_BYTES];
        find_way_back(channel, seen, head, back);
        channel->came_s = arrived_s, channel->users++, connection->reading = true;
        if (is_accepted(channel)) way_arrived(channel, back, &head->label);
        take(pump, channel, back, head, count, bytes, stride, arrived_s);
        connection->reading = --channel->users;
        if (connection->dead) connection_review(pump, connection);
    }
    unlock(pump);
}

static void echo(Pump *pump, const uint8_t *seen, const Head *scout, double arrived_s) {
    uint8_t back[LANE_BYTES];
    if (scout->label.end >= MOST_ENDS || (scout->length && !scout->label.count)) return;
    bool is_hidden = scout->home && scout->address && memcmp(&scout->address, seen + DESTINATION_AT, sizeof scout->address);
    Channel *channel = channel_named(pump, scout->label.channel, is_hidden);
    /* This host opened it, and has forgotten it. Its pieces get no receipt, so it should fall silent and end. */
    if (!channel && scout->label.channel & 1) return;
    if (channel && is_accepted(channel)) channel->addresses[scout->label.end] = is_hidden ? scout->address : 0;
    if (is_hidden) channel->came_s = arrived_s;
    find_way_back(channel, seen, scout, back);
    reply(pump, back, scout, (Receipt){.arrived_s = arrived_s});
}

void bare_arrive(Pump *pump, const uint8_t *back, const void *datagram, double arrived_s) {
    Receipt receipt;
    Head head;
    memcpy(&head, datagram, sizeof head);
    if (head.label.kind != SCOUT) memcpy(&receipt, datagram, sizeof receipt);
    lock(pump);
    if (pump->spray && head.label.kind == SCOUT) echo(pump, back, &head, arrived_s);
    else if (pump->spray && isfinite(receipt.arrived_s + receipt.held_s + receipt.progress)) unit_hear(pump, &receipt, arrived_s);
    unlock(pump);
}
