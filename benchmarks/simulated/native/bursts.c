/* Carries the pumps' datagrams over switches that hash. It stands in for part of the pump's pieces.c:
 * no piece is copied, and a message that has come whole is read where its sender keeps it.
 *
 * A burst's packets travel and are lost one by one, or in trains. Its receiver takes those that have
 * come all together, as a network card's offloads would have it.
 */
#define piece_keep real_piece_keep
#define message_read real_message_read
#include "pieces.c"
#undef piece_keep
#undef message_read

#include "simulator.h"

enum { UDP_OVERHEAD = 42 };

typedef struct {
    Burst burst;
    uint64_t landed; /* a bit for each packet */
    int flying;
    uint32_t host, next_free;
    uint16_t links[MOST_HASHED_LINKS];
    double landed_s;
} Flight;

static Flight *flights;
static size_t flight_count, flight_room;
static uint32_t first_free; /* plus one */
static const Burst *arriving;

void bursts_reset(void) { flight_count = first_free = 0; }

#pragma GCC diagnostic ignored "-Wunused-parameter"

void piece_keep(uint8_t *into, const uint8_t *piece, size_t length) {}

int message_read(Pump *pump, Connection *from, const uint8_t *bytes, size_t length, double arrived_s) {
    const Buffer *body = arriving->body;
    int cause = 0;
    for (size_t at = 0; at < body->length;) {
        Header header = header_of(body->bytes + at);
        int own = frame_receive(pump, from, frame_with_head(body->bytes + at, head_bytes(&header)), arrived_s);
        at += head_bytes(&header) + header.length, cause = own ? own : cause;
    }
    return cause;
}

static uint32_t flight_take(void) {
    uint32_t number = first_free;
    if (number) return first_free = flights[number - 1].next_free, number - 1;
    flights = reserve(flights, &flight_room, flight_count + 1, sizeof *flights);
    return (uint32_t)flight_count++;
}

static void flight_end(uint32_t number) {
    spray_sent(host_pump(flights[number].host), &flights[number].burst, 1);
    flights[number].next_free = first_free, first_free = number + 1;
}

static uint32_t link_at(const uint8_t *lane) { return (uint32_t)lane[2] << 8 | lane[3]; }

const uint16_t *burst_links(uint32_t number) { return flights[number].links; }

/* An item's `seq` is the first of its packets, `ack` how many they are, and `serial` the bytes of each. Those include all headers. */
void bursts_send(uint32_t host) {
    Pump *pump = host_pump(host);
    for (Burst burst; spray_take(pump, &burst, 1);) {
        uint32_t number = flight_take();
        flights[number] = (Flight){burst, .flying = burst.count, .host = host};
        if (!sim_hashed_way(link_at(burst.way.lane), link_at(burst.way.lane + 4), burst.way.port, flights[number].links)) {
            flight_end(number);
            continue;
        }
        for (int first = 0, count; first < burst.count; first += count) {
            count = (int)LESSER(burst.count - first, all.train_packets);
            size_t bytes = LESSER((size_t)count * burst.datagram_bytes, burst.bytes - (size_t)first * burst.datagram_bytes);
            Item item = {.kind = UNIT, .subject = number, .seq = (uint32_t)first, .ack = (uint32_t)count};
            item.size = (uint32_t)(bytes + (size_t)count * UDP_OVERHEAD) & MOST_ITEM_BYTES;
            item.links = listed_links(flights[number].links, 0, &item.fours), item.serial = (uint32_t)burst.datagram_bytes + UDP_OVERHEAD;
            all.packets += count, all.sent_bytes += (int64_t)bytes;
            cross(&item, all.now_s);
        }
    }
    pump->spray->is_announced = false;
}

/* So many of an item's packets have come to the end of their way. */
void burst_end(const Item *item, uint32_t first, uint32_t count, double landed_s) {
    Flight *flight = &flights[item->subject];
    if (landed_s < INFINITY) {
        flight->landed |= (UINT64_MAX >> (64 - count)) << (item->seq + first);
        flight->landed_s = fmax(flight->landed_s, landed_s);
    }
    if ((flight->flying -= (int)count)) return;
    if (!flight->landed) return flight_end(item->subject);
    uint32_t host = link_head(link_at(flight->burst.way.lane + 4));
    schedule(noticed_s(host, flight->landed_s), &(Item){.kind = UNIT, .subject = item->subject, .seq = host});
}

void burst_arrive(const Item *item) {
    Flight flight = flights[item->subject];
    const Burst *burst = arriving = &flight.burst;
    Pump *pump = host_enter(item->seq);
    uint8_t back[LANE_BYTES] = {[2] = burst->way.lane[6], burst->way.lane[7] ^ 1, [6] = burst->way.lane[2], burst->way.lane[3] ^ 1};
    if (!burst->body) bare_arrive(pump, back, &burst->receipt, pump->now_s);
    for (int first = 0, end; burst->body && first < burst->count; first = end + 1) {
        for (end = first; end < burst->count && flight.landed >> end & 1;) end++;
        Head head = burst->head;
        head.piece += (uint16_t)first, head.label.count = end == burst->count ? head.label.count : 0;
        if (end > first) pieces_arrive(pump, back, &head, end - first, frame_room, 0, pump->now_s);
    }
    flight_end(item->subject);
    host_serve(item->seq);
}
