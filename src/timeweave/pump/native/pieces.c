/* All that touches the bytes of datagrams and messages. None of it needs the lock. */
#include "spray.h"

static uint32_t check_of(const Pump *pump, const void *head, size_t bytes) {
    return (uint32_t)pump->hash((const uint8_t *)head + offsetof(Label, stamp), bytes - offsetof(Label, stamp), pump->seed);
}

static int scout_parts(const Pump *pump, const Burst *burst, Head *heads, struct iovec *parts) {
    static uint8_t padding[UINT16_MAX]; /* never written */
    int used = 0;
    for (Head *head = heads; head < heads + burst->count; head++) {
        *head = burst->head;
        if (head < heads + burst->count - 1) head->label.count = 0;
        head->label.check = check_of(pump, head, sizeof *head);
        parts[used++] = (struct iovec){head, sizeof *head};
        if (head->length) parts[used++] = (struct iovec){padding, head->length};
    }
    return used;
}

int burst_parts(const Pump *pump, const Burst *burst, Head heads[MOST_BURST], struct iovec parts[MOST_BURST_PARTS]) {
    if (!burst->body && burst->label.kind == SCOUT) return scout_parts(pump, burst, heads, parts);
    if (!burst->body) {
        memcpy(heads, &burst->receipt, sizeof burst->receipt);
        heads->label.check = check_of(pump, heads, burst->bytes);
        parts[0] = (struct iovec){heads, burst->bytes};
        return 1;
    }
    int used = 0;
    size_t split = burst->body->length;
    for (int i = 0; i < burst->count; i++) {
        Head *head = &heads[i];
        *head = burst->head;
        head->piece += (uint16_t)i;
        if (i < burst->count - 1) head->label.count = 0;
        head->label.check = check_of(pump, head, sizeof *head);
        parts[used++] = (struct iovec){head, sizeof *head};
        size_t start = (size_t)head->piece * head->piece_bytes;
        size_t end = start + (size_t)pieces_bytes(head->length, head->piece_bytes, head->piece, 1), middle = start < split ? LESSER(end, split) : start;
        if (start < middle) parts[used++] = (struct iovec){burst->body->bytes + start, middle - start};
        if (middle < end) parts[used++] = (struct iovec){burst->rest->bytes + (middle - split), end - middle};
    }
    return used;
}

/* Whether a datagram is a whole piece, and then `head` is its head. */
static bool read_piece(const Pump *pump, const uint8_t *datagram, size_t length, Head *head) {
    if (length <= sizeof *head) return false;
    memcpy(head, datagram, sizeof *head);
    if (head->label.kind != PIECE || head->label.check != check_of(pump, head, sizeof *head)) return false;
    int64_t left = (int64_t)head->length - (int64_t)head->piece * head->piece_bytes;
    return (int64_t)(length - sizeof *head) == LESSER(left, head->piece_bytes);
}

static bool is_bare(const Pump *pump, const uint8_t *datagram, size_t length) {
    Head head;
    if (length < sizeof head) return false;
    memcpy(&head, datagram, sizeof head);
    if (head.label.kind == SCOUT) return length == sizeof head + head.length && head.label.check == check_of(pump, &head, sizeof head);
    bool is_reply = head.label.kind == RECEIPT || head.label.kind == ECHO;
    return is_reply && length == sizeof(Receipt) && head.label.check == check_of(pump, datagram, length);
}

static bool follows(const Head *first, int count, const Head *next) {
    return next->piece == first->piece + count && next->label.stamp == first->label.stamp && next->label.channel == first->label.channel &&
           next->label.message == first->label.message && next->length == first->length && next->piece_bytes == first->piece_bytes;
}

/* A message that comes in one burst is put together on the stack, which is in this core's cache. */
static void arrive_whole(Pump *pump, const uint8_t *back, const Head *head, int count, const uint8_t *bytes, size_t stride,
                         double arrived_s) {
    _Alignas(64) uint8_t whole[UINT16_MAX];
    for (int i = 0; i < count; i++)
        memcpy(whole + i * head->piece_bytes, bytes + (size_t)i * stride, (size_t)pieces_bytes(head->length, head->piece_bytes, i, 1));
    pieces_arrive(pump, back, head, count, whole, head->piece_bytes, arrived_s);
}

void spray_receive(Pump *pump, const uint8_t *back, const uint8_t *bytes, size_t length, size_t datagram_bytes,
                   double arrived_s) {
    for (size_t at = 0, stride = datagram_bytes ? datagram_bytes : length; at < length;) {
        const uint8_t *first = bytes + at;
        Head head, next;
        bool is_piece = read_piece(pump, first, LESSER(stride, length - at), &head);
        if (!is_piece && is_bare(pump, first, LESSER(stride, length - at))) bare_arrive(pump, back, first, arrived_s);
        int count = 1;
        for (at += stride; is_piece && at < length && !head.label.count && count < MOST_BURST; at += stride, count++) {
            if (!read_piece(pump, bytes + at, LESSER(stride, length - at), &next) || !follows(&head, count, &next)) break;
            head.label.count = next.label.count;
        }
        if (!is_piece) continue;
        bool is_whole = count > 1 && !head.piece && count * head.piece_bytes >= (int)head.length && head.length <= UINT16_MAX;
        if (is_whole && __atomic_load_n(&pump->most_threads, __ATOMIC_RELAXED)) arrive_whole(pump, back, &head, count, first + sizeof head, stride, arrived_s);
        else pieces_arrive(pump, back, &head, count, first + sizeof head, stride, arrived_s);
    }
}

void piece_keep(uint8_t *into, const uint8_t *piece, size_t length) { memcpy(into, piece, length); }

int message_read(Pump *pump, Connection *from, const uint8_t *bytes, size_t length, double arrived_s) {
    int cause = 0;
    for (size_t at = 0, size; at < length; at += size) {
        size = length - at < sizeof(Header) ? 0 : frame_size(pump, bytes + at);
        if (!size || size > length - at) return DAMAGED;
        int own = frame_receive(pump, from, bytes + at, arrived_s);
        if (own) cause = own;
    }
    return cause;
}

int64_t pump_pull_burst(Pump *pump, uint8_t *way, uint8_t *bytes, int64_t *datagram_bytes) {
    Burst burst;
    Head heads[MOST_BURST];
    struct iovec parts[MOST_BURST_PARTS];
    size_t length = 0;
    lock(pump);
    if (spray_take(pump, &burst, 1)) {
        for (int i = 0, count = burst_parts(pump, &burst, heads, parts); i < count; length += parts[i++].iov_len)
            memcpy(bytes + length, parts[i].iov_base, parts[i].iov_len);
        memcpy(way, &burst.way, sizeof burst.way);
        *datagram_bytes = (int64_t)burst.datagram_bytes;
        spray_sent(pump, &burst, 1);
    } else if (pump->spray) {
        pump->spray->is_announced = false;
    }
    unlock(pump);
    return (int64_t)length;
}

void pump_push_burst(Pump *pump, const uint8_t *back, const uint8_t *bytes, int64_t length, int64_t datagram_bytes) {
    spray_receive(pump, back, bytes, (size_t)length, (size_t)datagram_bytes, clock_s(pump));
}
