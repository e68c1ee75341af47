/* Links, TCP and a clock, compiled together with the pump's own files. There is one simulation at
 * a time, on one thread. network.py mirrors `State`, `Wire` and the kinds of news.
 */
#pragma once

#include "internal.h"

enum { MSS = 8948, PACKET_OVERHEAD = 66, MOST_ITEM_BYTES = (1 << 20) - 1 };

typedef struct {
    double now_s, jitter_s, least_rto_s;
    int64_t events, packets, retransmissions, tail_probes, timeouts, lost_syns, lost_datagrams;
    int64_t connections;
    int64_t sent_bytes, dropped_bytes; /* of the pumps', with repeats and answers */
    int64_t train_packets; /* the most that travel as one item */
    uint64_t random;
} State;

extern State all;

enum { SEGMENT, SYN, SYN_ACK, DATAGRAM, RETRANSMIT, DELAYED_ACK, SYN_AGAIN, WAKE, BELL, BLIND_PIECE, UNIT };

/* A packet on its way, or a train of them of which all but the last are full; or a timer. */
typedef struct {
    uint64_t links; /* the next four at most, each plus one, from the low bits up */
    float offset_s; /* within its tick */
    uint32_t subject; /* a pipe, a datagram or a host */
    uint32_t seq, serial, ack;
    uint32_t size : 20, kind : 4;
    uint8_t fours; /* how many times `links` has been filled, if it must be again; else 0 */
} Item;

static inline uint32_t packets_in(const Item *item) { return (item->size + MSS - 1u) / MSS; }

/* What `sim_run` returns for Python to handle: a subject, times 4, plus one of these. */
enum { NO_NEWS, DATAGRAM_CAME, BELL_RANG };
static inline int64_t news(int kind, uint32_t subject) { return (int64_t)subject << 2 | kind; }

/* clock.c */
void clock_reset(void);
Item *schedule(double at_s, const Item *item); /* returns the copy that it keeps */
double chance(void); /* evenly between 0 and 1 */
double late_s(void);
double noticed_s(uint32_t host, double at_s); /* when it sees a packet that came then, or wakes for a timer */
bool moderates_interrupts(void);

/* links.c. A way is a list of links. */
typedef struct {
    double rate, latency_s, room_bytes, free_s, bytes, drops, longest_s, loss, head;
} Wire;

Wire *links_reset(int count);
uint64_t listed_links(const uint16_t *list, int fours, uint8_t *next_fours);
uint64_t way_links(uint32_t way, int fours, uint8_t *next_fours);
void link_prefetch(const Item *item);
void cross(const Item *item, double now_s);

/* tcp.c. A pipe is one direction of a connection, and `pipe ^ 1` is the other. */
void tcp_reset(void);
void tcp_write(uint32_t pipe, const uint8_t *head, size_t head_size, size_t size);
void tcp_send(uint32_t pipe);
void tcp_close(uint32_t pipe, int cause);
uint32_t tcp_way(uint32_t pipe);
int64_t tcp_window_bytes(uint32_t pipe);
void tcp_prefetch(const Item **items, int count);
double tcp_in_order(uint32_t pipe, double at_s);
void tcp_dropped(uint32_t pipe);
int64_t tcp_handle(const Item *item);

/* hosts.c. It keeps a `Socket` with each pipe, for the host that writes to it. */
typedef struct {
    uint64_t handle; /* the pump's; 0 until it is attached */
    const void *connection; /* the pump's too, but only to prefetch */
    uint32_t host;
    uint8_t lane[LANE_BYTES];
} Socket;

Socket *tcp_socket(uint32_t pipe);
void hosts_reset(int count);
Pump *host_pump(uint32_t index);
Pump *host_enter(uint32_t index); /* and sets its clock */
const uint8_t *frame_with_head(const uint8_t *head, size_t head_size); /* in `frame_room` */
void host_receive(uint32_t pipe, const uint8_t *head, size_t head_size);
void host_prefetch(const Socket *socket);
void host_serve(uint32_t index);
void host_wake(const Item *item);
void host_repeat(const Socket *socket);
void host_lose(uint32_t pipe, int cause);

/* switches.c */
enum { MOST_HASHED_LINKS = 16 };
API int sim_hashed_way(uint32_t port, uint32_t entry, uint32_t source_port, uint16_t *links);
uint32_t link_head(uint32_t link);

/* bursts.c */
void bursts_reset(void);
void bursts_send(uint32_t host);
const uint16_t *burst_links(uint32_t number);
void burst_end(const Item *item, uint32_t first, uint32_t count, double landed_s); /* infinite if they are lost */
void burst_arrive(const Item *item);

/* blind.c */
void blind_send(const Item *item);
void blind_receive(void);

/* Payloads lie here, and nothing reads them. */
extern uint8_t frame_room[];

static inline void fetch(const void *memory, size_t bytes) {
    for (size_t at = 0; at < bytes; at += 64) __builtin_prefetch((const char *)memory + at);
}

static inline void *reserve(void *memory, size_t *room, size_t count, size_t each_bytes) {
    if (count <= *room) return memory;
    return resize(memory, (*room = 2 * count) * each_bytes);
}
