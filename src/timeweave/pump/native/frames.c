/* What becomes of a frame that arrives. Only checked bytes reach a rank. */
#include "internal.h"

#include <errno.h>

enum { REMEMBERED_FRAMES = 32 };

static uint32_t size_check(const Pump *pump, const Header *header) {
    uint32_t sizes[] = {header->length, header->hops};
    return (uint32_t)pump->hash(sizes, sizeof sizes, pump->seed);
}

static uint32_t head_check(const Pump *pump, const Header *header, const uint8_t *frame) {
    size_t start = offsetof(Header, checksum);
    return (uint32_t)pump->hash(frame + start, head_bytes(header) - start, pump->seed + header->hop);
}

/* Writes the header before the lanes, which are in place. */
void frame_seal(const Pump *pump, Header header, uint8_t *frame) {
    memcpy(frame, &header, sizeof header);
    header.size_check = size_check(pump, &header);
    header.check = head_check(pump, &header, frame);
    memcpy(frame, &header, sizeof header);
}

/* The whole size of the frame that starts with this header; 0 if nothing after it can be read. */
size_t frame_size(const Pump *pump, const uint8_t *frame) {
    Header header;
    memcpy(&header, frame, sizeof header);
    bool sound = header.size_check == size_check(pump, &header) &&
                 header.length <= MAX_FRAME_BYTES && header.hops <= MAX_HOPS;
    return sound ? head_bytes(&header) + header.length : 0;
}

static void send_head(Pump *pump, Connection *to, Header header, const uint8_t *frame) {
    if (!to || to->dead) return;
    uint8_t *head = connection_append(pump, to, head_bytes(&header));
    memcpy(head + sizeof header, frame + sizeof header, head_bytes(&header) - sizeof header);
    frame_seal(pump, header, head);
    if (!header.tiny || header.kind != ACKNOWLEDGEMENT) {
        connection_review(pump, to);
    } else {
        if (list_empty(&pump->lazy)) pump->lazy_s = clock_s(pump) + pump->limits.lazy_s;
        list_put(&pump->lazy, &to->lazy);
    }
}

static Header answer_to(const Pump *pump, Header header, int cause, double arrived_s) {
    header.kind = cause ? REFUSAL : ACKNOWLEDGEMENT;
    header.cause = (uint32_t)cause;
    header.answered_length = header.length;
    header.length = 0;
    header.received_s = arrived_s;
    if (cause) header.relay = header.hop; /* the legs before the one that ends here */
    header.answered_s = clock_s(pump);
    return header;
}

void frame_answer(Pump *pump, Connection *from, Header header, const uint8_t *frame, int cause,
                  double arrived_s) {
    send_head(pump, from, answer_to(pump, header, cause, arrived_s), frame);
}

static void pass_back(Pump *pump, Header answer, const uint8_t *frame) {
    uint64_t handle;
    answer.hop--;
    memcpy(&handle, frame + sizeof answer + answer.hop * LANE_BYTES, sizeof handle);
    send_head(pump, connection_of(pump, handle), answer, frame);
}

/* Takes a frame past this hop, but for its seal. */
void frame_pass(uint8_t *frame, uint64_t from, double arrived_s) {
    Header header = header_of(frame);
    uint8_t *lane = frame + sizeof header + header.hop++ * LANE_BYTES;
    uint32_t time = ticks(arrived_s);
    memcpy(lane, &from, sizeof from);
    memcpy(lane + sizeof from, &time, sizeof time);
    memcpy(frame, &header, sizeof header);
}

/* Tells a relayed frame's sender that it got no further. */
void frame_return(Pump *pump, const uint8_t *frame, int cause) {
    Header header = header_of(frame), answer = answer_to(pump, header, cause, 0);
    answer.relay = header.hop - 1u;
    if (header.kind == CONVOY) convoy_return(pump, frame, cause);
    else pass_back(pump, answer, frame);
}

static bool relay_has_room(Pump *pump, size_t length) {
    bool fits = pump->relayed_bytes + (int64_t)length <= pump->relay_room;
    return !pump->relayed_bytes || (fits && buffers_may_grow(pump, length));
}

static void drop_stuck(Pump *pump) {
    double before_s = clock_s(pump) - pump->limits.stuck_s;
    for (uint32_t i = 0; i < pump->connection_room; i++) {
        Connection *connection = pump->connections[i];
        if (connection && !list_empty(&connection->out) && connection->moved_s < before_s)
            connection_break(pump, connection, ETIMEDOUT);
    }
}

bool relay_makes_room(Pump *pump, size_t length) {
    take_back(pump);
    if (!relay_has_room(pump, length)) drop_stuck(pump);
    while (!relay_has_room(pump, length) && convoy_evict(pump)) continue;
    return relay_has_room(pump, length);
}

/* A break loses what has been written too. Its senders would otherwise wait for a timeout. */
static void remember(Pump *pump, Connection *onward, const Buffer *relayed, size_t length) {
    if (onward->relayed_count == REMEMBERED_FRAMES)
        buffer_give(pump, OWNER(onward->relayed.next, Buffer, node));
    else onward->relayed_count++;
    Buffer *head = buffer_take(pump, length);
    memcpy(head->bytes, relayed->bytes, length);
    list_put(&onward->relayed, &head->node);
}

/* `rest` is its payload, if that is apart from its head. */
void frame_forward(Pump *pump, const uint8_t *lane, Buffer *frame, Buffer *rest) {
    Header header = header_of(frame->bytes);
    Connection *onward = connection_to(pump, lane);
    if (list_empty(&onward->out)) onward->moved_s = clock_s(pump);
    remember(pump, onward, frame, head_bytes(&header));
    frame->passing = true;
    list_put(&onward->out, &frame->node);
    if (rest) list_put(&onward->out, &rest->node);
    connection_review(pump, onward);
}

static int relay(Pump *pump, Connection *from, Header header, const uint8_t *frame, double arrived_s) {
    size_t room = header.length ? header.length : 1;
    if (!relay_makes_room(pump, room)) return NO_ROOM;
    Buffer *buffer = buffer_try(pump, head_bytes(&header) + header.length);
    if (!buffer) return NO_ROOM;
    pump->relayed_bytes += (int64_t)(buffer->relayed = room);
    unlock_for(pump, header.length);
    memcpy(buffer->bytes, frame, buffer->length);
    frame_pass(buffer->bytes, from->handle, arrived_s);
    frame_seal(pump, header_of(buffer->bytes), buffer->bytes);
    lock(pump);
    frame_forward(pump, frame + sizeof header + header.hop * LANE_BYTES, buffer, NULL);
    return 0;
}

/* A frame that fits no row means that the counts disagree, which the group's root will find. */
void frame_place(Pump *pump, Run *run, const Header *header, const uint8_t *payload) {
    int index = receiver_of(run->program, header->source, header->key);
    if (index < 0) return;
    Task *task = &run->tasks[index];
    const Row *row = &run->program->rows[index];
    if ((uint32_t)row->length != header->length || task->stage != WAITING) return;
    Buffer *kept = row->target < 0 ? run_keep(pump, run, header->length) : NULL;
    if (row->target < 0 && !kept) return;
    task->stage = BUSY;
    run->busy++;
    unlock_for(pump, header->length);
    if (kept) memcpy(kept->bytes, payload, header->length);
    else if (run->program->arithmetic.row_bytes) tokens_place(run, row, payload);
    else space_spread(run, row, 0, payload, header->length);
    lock(pump);
    if (task->stage == BUSY) {
        task->kept = kept;
        run->progress.received_bytes += header->length;
        task_done(pump, task);
    } else { /* a sum that contains it came meanwhile */
        buffer_give(pump, kept);
    }
    run_leave(pump, run);
}

void frame_unload(Pump *pump, Run *run, const uint8_t *frame) {
    Header header = header_of(frame);
    code_note_received(run, &header);
    if (header.kind == CONVOY) convoy_place(pump, run, frame);
    else frame_place(pump, run, &header, frame + head_bytes(&header));
}

int frame_deliver(Pump *pump, const uint8_t *frame) {
    Header header = header_of(frame);
    Group *group = group_of(pump, header.group);
    if (!group) return NO_ROOM;
    if (header.kind == CONVOY ? !convoy_is_for(frame, group->position) : header.target != group->position)
        return CUT; /* this way does not lead to its host */
    if (header.step < group->floor) return 0;
    EACH(node, &group->runs) {
        Run *run = OWNER(node, Run, in_group);
        if (run->start.step == header.step && run->start.tag == header.tag) {
            frame_unload(pump, run, frame);
            return 0;
        }
    }
    int64_t length = (int64_t)(head_bytes(&header) + header.length);
    bool fits = length <= pump->early_room && buffers_may_grow(pump, (size_t)length);
    Buffer *early = fits ? buffer_try(pump, (size_t)length) : NULL;
    if (!early) return NO_ROOM;
    pump->early_room -= length;
    memcpy(early->bytes, frame, (size_t)length);
    list_put(&group->early, &early->node);
    return 0;
}

static void take_answer(Pump *pump, Connection *from, const uint8_t *frame, double arrived_s) {
    Header answer = header_of(frame);
    if (answer.kind == ACKNOWLEDGEMENT && !answer.waited) from->answered_s = fmax(from->answered_s, answer.sent_s);
    send_answered(pump, frame, arrived_s);
    fan_hear(pump, from, &answer);
}

/* Called without the lock, by the thread that is reading `from`. */
void frame_receive(Pump *pump, Connection *from, const uint8_t *frame, double arrived_s) {
    Header header;
    memcpy(&header, frame, sizeof header);
    bool readable = header.hop <= header.hops && header.check == head_check(pump, &header, frame);
    if (readable && header.kind == CONVOY) {
        convoy_receive(pump, from, frame, arrived_s);
        return;
    }
    bool passing = header.hop < header.hops, carries = header.kind == DATA;
    const uint8_t *plain = frame;
    bool intact = readable && (passing || !carries || (plain = code_read(pump, frame)));
    lock(pump);
    if (readable) from->heard_s = arrived_s, from->heard = true;
    if (readable && header.kind >= ACKNOWLEDGEMENT) {
        header.length = 0;
        if (header.hop) pass_back(pump, header, frame);
        else take_answer(pump, from, frame, arrived_s);
    } else if (readable && header.kind == PING) {
        fan_answer(pump, from, header, arrived_s);
    } else if (readable && header.kind == PONG) {
        fan_hear(pump, from, &header);
    } else if (carries && (readable || !header.hops)) {
        /* If a damaged header misnames its frame, the worst outcome is a needless resend. */
        if (!readable) header.hop = 0;
        int cause = !intact   ? DAMAGED
                    : passing ? relay(pump, from, header, frame, arrived_s)
                              : frame_deliver(pump, plain);
        if (cause || !passing) frame_answer(pump, from, header, frame, cause, arrived_s);
    }
    unlock(pump);
}
