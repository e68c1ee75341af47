/* Frames that travel as one, so that a host outside the job can copy and sum with no tables.
 *
 * A convoy is a header, its riders, and one payload. A rider is a frame's own header and lanes, and
 * is answered as that frame would be. So a sender keeps what it sent until the far end has it, and
 * whatever a relay loses is sent again alone.
 *
 * Copies all have that payload, and a relay sends one convoy down each lane that they name.
 * Terms have it as their sum. A relay adds them in the order of their places, and tells the senders
 * of those that must wait. It passes on only a whole span, so any two sums that reach the receiver
 * are disjoint, or else one contains the other.
 *
 * A relay that adds decodes each term, and packs the sum again. Riders have the length on the wire.
 */
#include "internal.h"

/* Some terms of a span that have been added up here. Their riders have passed this hop. */
typedef struct {
    Node named, aged;
    struct {
        uint64_t group, step, tag;
        int64_t key, length, first, count;
    } name;
    int64_t first, end; /* their places */
    uint8_t lane[LANE_BYTES];
    double since_s;
    Buffer *head, *payload;
} Part;

typedef struct {
    uint64_t connection;
    double time_s;
} Arrival;

size_t rider_bytes(int hops, bool is_term) {
    size_t bytes = sizeof(Header) + (size_t)hops * LANE_BYTES;
    if (is_term) bytes += (size_t)(hops + 1) * sizeof(Span);
    return (bytes + LANE_BYTES - 1) / LANE_BYTES * LANE_BYTES;
}

static size_t size_of(const uint8_t *convoy, const uint8_t *rider) {
    return rider_bytes(header_of(rider).hops, header_of(convoy).type != NO_SUM);
}

static size_t head_size(const uint8_t *convoy) {
    Header header = header_of(convoy);
    return head_bytes(&header);
}

#define EACH_RIDER(rider, convoy)                                                             \
    for (typeof(&*(convoy)) rider = (convoy) + sizeof(Header); rider < (convoy) + head_size(convoy); \
         rider += size_of(convoy, rider))

static const uint8_t *next_lane(const uint8_t *rider) {
    return rider + sizeof(Header) + header_of(rider).hop * LANE_BYTES;
}

static Span span_of(const uint8_t *rider, int leg) {
    Span span;
    memcpy(&span, rider + head_size(rider) + (size_t)leg * sizeof span, sizeof span);
    return span;
}

/* Its riders fill its head, and either all end here or all go on. */
static bool is_sound(const uint8_t *convoy) {
    Header header = header_of(convoy);
    size_t at = sizeof header, end = head_bytes(&header);
    int riders = 0, passing = 0;
    for (; at + sizeof header <= end; at += size_of(convoy, convoy + at), riders++) {
        Header rider = header_of(convoy + at);
        if (rider.length != header.length || rider.hop > rider.hops) return false;
        passing += rider.hop < rider.hops;
    }
    return at == end && riders && passing % riders == 0 && header.length && header.type <= F64;
}

static void answer_all(Pump *pump, Connection *from, const uint8_t *convoy, int cause, double arrived_s) {
    EACH_RIDER(rider, convoy) frame_answer(pump, from, header_of(rider), rider, cause, arrived_s);
}

/* Its riders have passed this hop. */
void convoy_return(Pump *pump, const uint8_t *convoy, int cause) {
    EACH_RIDER(rider, convoy) frame_return(pump, rider, cause);
}

static void add_riders(Buffer *head, const uint8_t *riders, size_t size) {
    Header header = header_of(head->bytes);
    memcpy(head->bytes + head->length, riders, size);
    head->length += size;
    header.hops = (uint16_t)((head->length - sizeof header) / LANE_BYTES);
    memcpy(head->bytes, &header, sizeof header);
}

static Buffer *empty_head(Pump *pump, const uint8_t *convoy, size_t room) {
    Buffer *head = buffer_take(pump, room);
    memcpy(head->bytes, convoy, head->length = sizeof(Header));
    return head;
}

/* The head of a convoy of the riders that take `lane` next, once they have passed this hop. */
static Buffer *pass_riders(Pump *pump, Arrival from, const uint8_t *convoy, const uint8_t *lane) {
    Buffer *head = empty_head(pump, convoy, head_size(convoy));
    EACH_RIDER(rider, convoy) {
        if (lane && memcmp(next_lane(rider), lane, LANE_BYTES)) continue;
        uint8_t *copy = head->bytes + head->length;
        add_riders(head, rider, size_of(convoy, rider));
        frame_pass(copy, from.connection, from.time_s);
    }
    return head;
}

static void send_on(Pump *pump, const uint8_t *lane, Buffer *head, Buffer *payload) {
    frame_seal(pump, header_of(head->bytes), head->bytes);
    frame_forward(pump, lane, head, buffer_borrow(pump, payload));
}

static void copy_on(Pump *pump, Arrival from, const uint8_t *convoy, Buffer *payload) {
    EACH_RIDER(rider, convoy) {
        const uint8_t *lane = next_lane(rider), *first = convoy + sizeof(Header);
        if (header_of(convoy).type != NO_SUM) { /* a sum cannot be taken apart */
            send_on(pump, lane, pass_riders(pump, from, convoy, NULL), payload);
            break;
        }
        while (memcmp(next_lane(first), lane, LANE_BYTES)) first += size_of(convoy, first);
        if (first == rider) send_on(pump, lane, pass_riders(pump, from, convoy, lane), payload);
    }
    buffer_give(pump, payload);
}

static void part_free(Pump *pump, Part *part) {
    list_remove(&part->named);
    list_remove(&part->aged);
    buffer_give(pump, part->head);
    buffer_give(pump, part->payload);
    free(part);
}

/* Gives up the terms that have waited longest. False if none wait. */
bool convoy_evict(Pump *pump) {
    if (list_empty(&pump->held)) return false;
    Part *part = OWNER(pump->held.next, Part, aged);
    convoy_return(pump, part->head->bytes, NO_ROOM);
    part_free(pump, part);
    return true;
}

static Part *latest_of_its_step(Pump *pump, const Part *part, double after_s) {
    for (Node *node = pump->held.previous; OWNER(node, Part, aged)->since_s > after_s; node = node->previous) {
        Part *other = OWNER(node, Part, aged);
        if (other->name.group == part->name.group && other->name.step == part->name.step) return other;
    }
    return NULL;
}

/* No relay is told that a step has ended, so it goes by their silence. Returns when to look next. */
double convoy_expire(Pump *pump, double now_s) {
    double stale_s = now_s - pump->limits.held_s;
    while (!list_empty(&pump->held)) {
        Part *oldest = OWNER(pump->held.next, Part, aged), *latest;
        if (oldest->since_s > stale_s) return oldest->since_s + pump->limits.held_s + pump->limits.grain_s;
        if ((latest = latest_of_its_step(pump, oldest, stale_s))) {
            oldest->since_s = latest->since_s;
            list_put(&latest->aged, &oldest->aged);
        } else {
            convoy_evict(pump);
        }
    }
    return INFINITY;
}

static Node *bucket_of(Pump *pump, const Part *part) {
    uint64_t mixed = (part->name.group + (uint64_t)part->name.key) * UINT64_C(0x9E3779B97F4A7C15);
    return &pump->parts[(mixed >> 32) % BUCKETS];
}

/* Whether `right` is the next to be added to a sum that began with the span's first term. */
static bool continues(const Part *left, const Part *right) {
    return left->first == left->name.first && left->end == right->first &&
           left->head->length + right->head->length <= MAX_HOPS * LANE_BYTES;
}

static Part *take_neighbour(Pump *pump, const Part *part) {
    Node *bucket = bucket_of(pump, part);
    EACH(node, bucket) {
        Part *other = OWNER(node, Part, named);
        if (memcmp(&other->name, &part->name, sizeof part->name)) continue;
        if (!continues(other, part) && !continues(part, other)) continue;
        list_remove(&other->named);
        list_remove(&other->aged);
        return other;
    }
    return NULL;
}

static Part *add(Pump *pump, Part *left, Part *right) {
    Header header = header_of(left->head->bytes);
    Buffer *head = empty_head(pump, left->head->bytes, left->head->length + right->head->length);
    add_riders(head, left->head->bytes + sizeof header, left->head->length - sizeof header);
    add_riders(head, right->head->bytes + sizeof header, right->head->length - sizeof header);
    buffer_give(pump, left->head);
    left->head = head;
    left->end = right->end;
    unlock_for(pump, left->payload->length);
    Arithmetic arithmetic = {.type = header.type, .op = header.op};
    sum_add(arithmetic, left->payload->bytes, right->payload->bytes, left->payload->length);
    lock(pump);
    part_free(pump, right);
    return left;
}

static void hold(Pump *pump, Part *part) {
    EACH_RIDER(rider, part->head->bytes) {
        Header header = header_of(rider);
        if (header.waited) continue;
        header.waited = true;
        memcpy(rider, &header, sizeof header);
        frame_return(pump, rider, HELD);
    }
    part->since_s = clock_s(pump);
    list_put(bucket_of(pump, part), &part->named);
    list_put(&pump->held, &part->aged);
}

/* The span that a convoy of terms is, or else the one that it must become here. */
static Span span_at(const uint8_t *convoy, bool onward) {
    const uint8_t *rider = convoy + sizeof(Header);
    return span_of(rider, header_of(rider).hop + onward);
}

static bool is_added_here(const uint8_t *convoy) {
    return header_of(convoy).type != NO_SUM && span_at(convoy, false).count != span_at(convoy, true).count;
}

/* Gives a whole span its checksum, and packs it if its terms were to be. */
static void finish(Pump *pump, Part *part) {
    Header header = header_of(part->head->bytes);
    Buffer *sum = part->payload, *code = header.scarce ? buffer_try(pump, sum->length) : NULL;
    header.length = (uint32_t)sum->length, header.packed = false;
    unlock_for(pump, sum->length);
    header.checksum = pump->hash(sum->bytes, sum->length, pump->seed);
    if (code && code_write_sum(pump, sum->bytes, &header, code->bytes))
        memcpy(sum->bytes, code->bytes, sum->length = header.length);
    lock(pump);
    buffer_give(pump, code);
    memcpy(part->head->bytes, &header, sizeof header);
    EACH_RIDER(rider, part->head->bytes) memcpy(rider + offsetof(Header, length), &header.length, sizeof header.length);
}

static void add_on(Pump *pump, Arrival from, const uint8_t *convoy, Buffer *payload) {
    Header header = header_of(convoy);
    Span own = span_at(convoy, false), whole = span_at(convoy, true);
    Part *part = zeroed(sizeof(Part));
    *part = (Part){
        .name = {header.group, header.step, header.tag, header.key, (int64_t)payload->length, whole.first, whole.count},
        .first = own.first,
        .end = (int64_t)own.first + own.count,
        .head = pass_riders(pump, from, convoy, NULL),
        .payload = payload,
    };
    list_init(&part->named);
    list_init(&part->aged);
    memcpy(part->lane, next_lane(convoy + sizeof header), LANE_BYTES);
    for (Part *other; (other = take_neighbour(pump, part));)
        part = other->first < part->first ? add(pump, other, part) : add(pump, part, other);
    if (part->end - part->first < whole.count) {
        hold(pump, part);
        return;
    }
    finish(pump, part);
    send_on(pump, part->lane, part->head, part->payload);
    part->head = NULL;
    part_free(pump, part);
}

/* `content` is the convoy itself, or its plain copy if it is added here. */
static int relay(Pump *pump, Arrival from, const uint8_t *convoy, const uint8_t *content) {
    size_t length = header_of(content).length;
    if (!relay_makes_room(pump, length)) return NO_ROOM;
    Buffer *payload = buffer_try(pump, length);
    if (!payload) return NO_ROOM;
    pump->relayed_bytes += (int64_t)(payload->relayed = length);
    unlock_for(pump, length);
    memcpy(payload->bytes, content + head_size(content), length);
    lock(pump);
    (is_added_here(convoy) ? add_on : copy_on)(pump, from, convoy, payload);
    return 0;
}

bool convoy_is_for(const uint8_t *convoy, int position) {
    EACH_RIDER(rider, convoy) {
        if (header_of(rider).target != position) return false;
    }
    return true;
}

static Task *receiver(Run *run, const uint8_t *rider, uint32_t length) {
    Header header = header_of(rider);
    int index = receiver_of(run->program, header.source, header.key);
    const Row *row = index < 0 ? NULL : &run->program->rows[index];
    return row && (uint32_t)row->length == length && row->target < 0 ? &run->tasks[index] : NULL;
}

/* A sum replaces those of its terms that came alone. None has been added yet if any is still to come,
 * since the tables wait for them all. The first row keeps the sum, and the others nothing.
 */
void convoy_place(Pump *pump, Run *run, const uint8_t *convoy) {
    const uint8_t *first = convoy + sizeof(Header), *payload = convoy + head_size(convoy);
    Header header = header_of(first);
    header.length = header_of(convoy).length;
    if (first + size_of(convoy, first) == payload) {
        frame_place(pump, run, &header, payload);
        return;
    }
    Buffer *sum = run_keep(pump, run, header.length);
    if (!sum) return;
    run->busy++;
    unlock_for(pump, header.length);
    memcpy(sum->bytes, payload, header.length);
    lock(pump);
    bool known = header_of(convoy).type != NO_SUM, is_news = false;
    EACH_RIDER(rider, convoy) {
        Task *task = receiver(run, rider, header.length);
        known &= task != NULL;
        is_news |= task && task->stage != DONE;
    }
    EACH_RIDER(rider, convoy) {
        if (!known || !is_news) break;
        Task *task = receiver(run, rider, header.length);
        buffer_give(pump, task->kept);
        task->kept = sum, sum = NULL;
        if (task->stage == DONE) continue;
        run->progress.received_bytes += header.length;
        task_done(pump, task);
    }
    buffer_give(pump, sum);
    run_leave(pump, run);
}

/* Called without the lock, once its head has passed its check. */
void convoy_receive(Pump *pump, Connection *from, const uint8_t *convoy, double arrived_s) {
    if (!is_sound(convoy)) return;
    Header header = header_of(convoy), first = header_of(convoy + sizeof header);
    bool passing = first.hop < first.hops;
    const uint8_t *content = (passing && !is_added_here(convoy)) ? convoy : code_read(pump, convoy);
    lock(pump);
    from->heard_s = arrived_s;
    int cause = !content  ? DAMAGED
                : passing ? relay(pump, (Arrival){from->handle, arrived_s}, convoy, content)
                          : frame_deliver(pump, content);
    if (cause || !passing) answer_all(pump, from, convoy, cause, arrived_s);
    unlock(pump);
}
