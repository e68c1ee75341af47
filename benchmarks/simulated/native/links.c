/* Links that store and forward, each with one drop-tail queue. */
#include "simulator.h"

static Wire *wires;
static uint16_t *ways; /* end to end: each link plus one, and then a zero */
static size_t ways_used, ways_room;

Wire *links_reset(int count) {
    free(wires);
    ways_used = 0;
    return wires = zeroed((size_t)count * sizeof(Wire));
}

API uint32_t sim_way(const uint16_t *links, int count) {
    uint32_t way = (uint32_t)ways_used;
    ways = reserve(ways, &ways_room, ways_used + (size_t)count + 1, sizeof *ways);
    for (int i = 0; i < count; i++) ways[ways_used++] = (uint16_t)(links[i] + 1);
    ways[ways_used++] = 0;
    return way;
}

/* The four links that follow so many fours, as an `Item` holds them. */
uint64_t listed_links(const uint16_t *list, int fours, uint8_t *next_fours) {
    const uint16_t *next = list + 4 * fours;
    uint64_t links = 0;
    for (int shift = 0; shift < 64 && *next; shift += 16) links |= (uint64_t)*next++ << shift;
    *next_fours = *next ? (uint8_t)(fours + 1) : 0;
    return links;
}

uint64_t way_links(uint32_t way, int fours, uint8_t *next_fours) { return listed_links(&ways[way], fours, next_fours); }

/* A datagram's fragments travel, and are lost, together. Its `seq` is its way. */
API void sim_datagram(uint32_t way, int size, uint32_t name) {
    int headers = (size - 1) / MSS * PACKET_OVERHEAD;
    Item item = {.kind = DATAGRAM, .subject = name, .seq = way};
    item.size = (uint16_t)LESSER(size + headers, UINT16_MAX);
    item.links = way_links(way, 0, &item.fours);
    cross(&item, all.now_s);
}

void link_prefetch(const Item *item) {
    const Wire *wire = &wires[(uint16_t)item->links - 1];
    __builtin_prefetch(wire), __builtin_prefetch(&wire->head);
}

inline __attribute__((always_inline)) void cross(const Item *item, double now_s) {
    Wire *wire = &wires[(uint16_t)item->links - 1];
    bool is_unit = item->kind == UNIT;
    uint32_t count = is_unit ? item->ack : item->kind == SEGMENT && item->size ? packets_in(item) : 1, kept = count;
    uint32_t packet_bytes = is_unit ? item->serial : MSS + PACKET_OVERHEAD;
    double bytes = item->size + !is_unit * count * PACKET_OVERHEAD, wait_s = fmax(wire->free_s - now_s, 0);
    if (!(wire->rate > 0 && wait_s * wire->rate + bytes <= wire->room_bytes)) {
        double room_bytes = wire->rate > 0 ? fmax(wire->room_bytes - wait_s * wire->rate, 0) : 0;
        kept = LESSER((uint32_t)(room_bytes / packet_bytes), count - 1);
        bytes = kept * packet_bytes;
    }
    if (kept) wire->free_s = now_s + wait_s + bytes / wire->rate; /* even if they are then lost */
    for (uint32_t i = wire->loss > 0 ? kept : 0; i--;) kept -= chance() < wire->loss;
    if (kept < count) {
        wire->drops += count - kept;
        if (item->kind == DATAGRAM) all.lost_datagrams++;
        else all.dropped_bytes += LESSER((count - kept) * packet_bytes, (uint32_t)item->size);
        if (item->kind == SEGMENT) tcp_dropped(item->subject);
        if (is_unit) burst_end(item, kept, count - kept, INFINITY);
        if (!kept) return;
    }
    wire->bytes += bytes, wire->longest_s = fmax(wire->longest_s, wait_s);
    double at_s = wire->free_s + wire->latency_s;
    uint64_t links = item->links >> 16;
    uint8_t fours = item->fours;
    if (is_unit && !links) {
        if (!fours) return burst_end(item, 0, kept, at_s);
        links = listed_links(burst_links(item->subject), fours, &fours);
    } else if (!links && fours) {
        links = way_links(item->kind == DATAGRAM ? item->seq : tcp_way(item->subject), fours, &fours);
    } else if (!links) { /* the receiving kernel is late, but keeps a connection's order */
        at_s = noticed_s((uint32_t)wire->head, at_s);
        if (item->kind == SEGMENT && !moderates_interrupts()) at_s = tcp_in_order(item->subject, at_s);
    }
    Item *next = schedule(at_s, item);
    next->links = links, next->fours = fours;
    if (kept < count) next->size = kept * (is_unit ? packet_bytes : MSS) & MOST_ITEM_BYTES;
    if (is_unit) next->ack = kept;
}
