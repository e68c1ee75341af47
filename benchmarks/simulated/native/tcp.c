/* Linux's Reno, with perfect SACK and RACK, one tail probe, and a least timeout.
 *
 * It counts in packets, and only frames' heads travel. A timer runs only on a connection that has
 * lost something, so no timeout is spurious. Both ends learn of a close at once.
 *
 * Sockets have Linux's default buffers. A receiver first offers 64 KiB, and then twice what has come
 * in a round trip, up to half of `tcp_rmem`'s 6 MiB. That binds before `tcp_wmem`'s 4 MiB does.
 */
#include "foresight.h"
#include "simulator.h"

#include <errno.h>
#include <sys/mman.h>

#define PROBE_S 0.002
#define DELAYED_ACK_S 0.04
#define STUCK_S 10.0 /* the agent's TCP_USER_TIMEOUT */

enum { MOST_PIPES = 1 << 26, FIRST_WINDOW = 10, QUICK_ACKS = 16, SMALL_BLOCK_BYTES = 192 };
enum { FIRST_OFFER = (64 << 10) / MSS, SPARE_OFFER = 16, MOST_OFFER = (3 << 20) / MSS };

enum { UNSENT, OUT, GONE, SACKED };
typedef struct {
    uint32_t sent, got; /* serials: of its latest transmission, and of the first to arrive */
    uint16_t size;
    uint8_t state;
} Packet;

typedef struct Message {
    struct Message *next;
    uint32_t last, head_size; /* its last packet */
    uint8_t head[];
} Message;

typedef struct {
    _Alignas(64) double landed_s;
    Packet *ring; /* from `una` to `end`; none while that is empty */
    Message *first, *final;
    uint32_t first_last; /* `first->last`, which spares reading it for every packet */
    uint32_t mask, una, next, end, received, serial, heard, recover, timed, timer, way;
    uint32_t used_until; /* `limited` and `most_flying` hold until this is acknowledged */
    int flying, gone, owed, most_flying, offer; /* the last is the receiver's window */
    float cwnd, ssthresh, srtt_s;
    uint8_t backoff, fours;
    bool open : 1, established : 1, wounded : 1, probed : 1, limited : 1, delaying : 1;
    uint64_t links;
    double timed_s, sent_s, due_s, armed_s, moved_s;
    Socket socket;
} Pipe;

static Pipe *pipes;
static uint32_t pipe_count;
static void *spare_blocks; /* the latest is taken first, as it is still in cache */

static void *block_take(size_t bytes) {
    void *block = spare_blocks;
    if (bytes > SMALL_BLOCK_BYTES || !block) return zeroed(bytes > SMALL_BLOCK_BYTES ? bytes : SMALL_BLOCK_BYTES);
    spare_blocks = *(void **)block;
    return block;
}

static void block_give(void *block, size_t bytes) {
    if (bytes > SMALL_BLOCK_BYTES) free(block);
    else if (block) *(void **)block = spare_blocks, spare_blocks = block;
}

static uint32_t number_of(const Pipe *pipe) { return (uint32_t)(pipe - pipes); }
static Pipe *back_of(const Pipe *pipe) { return &pipes[number_of(pipe) ^ 1]; }
static Packet *packet(const Pipe *pipe, uint32_t seq) { return &pipe->ring[seq & pipe->mask]; }

static void drop_ring(Pipe *pipe) {
    block_give(pipe->ring, (pipe->mask + 1) * sizeof(Packet));
    pipe->ring = NULL, pipe->mask = 0;
}

static void drop_message(Pipe *pipe) {
    Message *message = pipe->first;
    if ((pipe->first = message->next)) pipe->first_last = pipe->first->last;
    block_give(message, sizeof(Message) + message->head_size);
}

void tcp_reset(void) {
    size_t bytes = MOST_PIPES * sizeof(Pipe);
    for (Pipe *pipe = pipes; pipe_count; pipe++, pipe_count--)
        for (drop_ring(pipe); pipe->first;) drop_message(pipe);
    if (pipes) munmap(pipes, bytes);
    pipes = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (pipes == MAP_FAILED) abort();
    madvise(pipes, bytes, MADV_HUGEPAGE);
}

uint32_t tcp_way(uint32_t pipe) { return pipes[pipe].way; }
int64_t tcp_window_bytes(uint32_t pipe) { return (int64_t)LESSER((int)pipes[pipe].cwnd, pipes[pipe].offer) * MSS; }
Socket *tcp_socket(uint32_t pipe) { return &pipes[pipe].socket; }

/* For segments that are about to take their last link, or have. */
void tcp_prefetch(const Item **items, int count) {
    int landed = 0;
    for (int i = 0; i < count; i++) {
        const Item *item = items[landed] = items[i];
        __builtin_prefetch(&pipes[item->subject]);
        landed += !item->links;
    }
    for (int i = 0; i < landed; i++) fetch(&pipes[items[i]->subject & ~1u], 2 * sizeof(Pipe));
    count = 0;
    for (int i = 0; i < landed; i++) {
        const Item *item = items[count] = items[i];
        const Pipe *pipe = &pipes[item->subject], *back = &pipes[item->subject ^ 1];
        __builtin_prefetch(packet(pipe, item->seq)), __builtin_prefetch(pipe->first);
        __builtin_prefetch(packet(back, back->una)), __builtin_prefetch(packet(back, back->una + 4));
        count += pipe->first_last - item->seq < packets_in(item);
    }
    for (int i = 0; i < count; i++) { /* each ends a frame */
        const Message *message = pipes[items[i]->subject].first;
        const Socket *socket = tcp_socket(items[i]->subject ^ 1);
        fetch(message, sizeof(Message) + sizeof(Header));
        if (socket->handle) host_prefetch(socket);
        if (message && socket->handle) foresee(socket->host, message->head);
    }
}

double tcp_in_order(uint32_t pipe, double at_s) {
    return pipes[pipe].landed_s = fmax(at_s, pipes[pipe].landed_s);
}

/* So many bytes, of the packets from `seq` on. */
static void emit(Pipe *pipe, int kind, uint32_t seq, uint32_t size) {
    Pipe *back = back_of(pipe);
    Item item = {pipe->links, .subject = number_of(pipe), .seq = seq, .ack = back->heard,
                 .kind = (unsigned)kind % 16, .fours = pipe->fours};
    if (size) item.serial = packet(pipe, seq)->sent, item.size = size & MOST_ITEM_BYTES;
    back->owed = 0;
    cross(&item, all.now_s);
}

/* Timers */

static void wake(Pipe *pipe, int kind, double at_s) {
    schedule(at_s, &(Item){.kind = (unsigned)kind % 16, .subject = number_of(pipe), .seq = pipe->timer});
}

static void arm(Pipe *pipe) {
    if (!pipe->wounded || pipe->due_s >= pipe->armed_s) return;
    pipe->timer++;
    wake(pipe, RETRANSMIT, pipe->armed_s = fmax(pipe->due_s, all.now_s));
}

void tcp_dropped(uint32_t number) {
    for (Pipe *pipe = &pipes[number & ~1u], *end = pipe + 2; pipe < end; pipe++) pipe->wounded = true, arm(pipe);
}

static double rto_s(const Pipe *pipe) { return pipe->srtt_s + fmax(all.least_rto_s, pipe->srtt_s); }
static bool may_probe(const Pipe *pipe) { return !pipe->probed && !pipe->backoff && pipe->una >= pipe->recover; }

static void set_timer(Pipe *pipe) {
    double wait_s = rto_s(pipe) * (1 << pipe->backoff);
    double delayed_s = pipe->next - pipe->una == 1 ? all.least_rto_s : PROBE_S;
    if (may_probe(pipe)) wait_s = fmin(wait_s, 2 * pipe->srtt_s + delayed_s);
    pipe->due_s = pipe->una == pipe->next ? INFINITY : all.now_s + wait_s;
    arm(pipe);
}

/* The sender */

static void shrink_if_idle(Pipe *pipe) {
    for (double s = all.now_s - pipe->sent_s; s > rto_s(pipe) && pipe->cwnd > FIRST_WINDOW; s -= rto_s(pipe)) {
        pipe->ssthresh = fmaxf(pipe->ssthresh, 0.75f * pipe->cwnd);
        pipe->cwnd = fmaxf(pipe->cwnd / 2, FIRST_WINDOW);
    }
}

/* The window grows only while it is being used. */
static void note_use(Pipe *pipe, bool limited) {
    if (pipe->una >= pipe->used_until || limited || (!pipe->limited && pipe->flying > pipe->most_flying))
        pipe->limited = limited, pipe->most_flying = pipe->flying, pipe->used_until = pipe->next;
}

/* What the window allows, and `extra` packets more. */
static void transmit(Pipe *pipe, int extra) {
    if (!pipe->established || !pipe->open) return;
    bool idle = pipe->una == pipe->next, fresh = false;
    if (idle) pipe->moved_s = all.now_s, shrink_if_idle(pipe);
    uint32_t first = 0, size = 0; /* of the train that has yet to leave */
    for (uint32_t seq = pipe->gone ? pipe->una : pipe->next; seq != pipe->end; seq++) {
        Packet *one = packet(pipe, seq);
        if (one->state != GONE && one->state != UNSENT) continue;
        if ((int)(seq - pipe->una) >= pipe->offer || (pipe->flying >= (int)pipe->cwnd && extra-- <= 0)) break;
        if (one->state == GONE) pipe->gone--, all.retransmissions++, host_repeat(&pipe->socket);
        else pipe->next = seq + 1, fresh = true, all.packets++;
        all.sent_bytes += one->size;
        one->state = OUT, one->sent = ++pipe->serial, pipe->flying++, pipe->sent_s = all.now_s;
        if (!pipe->timed) pipe->timed = one->sent, pipe->timed_s = all.now_s;
        if (size && size != (seq - first) * MSS) emit(pipe, SEGMENT, first, size), size = 0;
        first = size ? first : seq, size += one->size;
        if (seq + 1 - first >= all.train_packets) emit(pipe, SEGMENT, first, size), size = 0;
    }
    if (size) emit(pipe, SEGMENT, first, size);
    if (fresh || pipe->flying >= (int)pipe->cwnd) note_use(pipe, pipe->flying >= (int)pipe->cwnd);
    if (idle || (fresh && may_probe(pipe))) set_timer(pipe);
}

static void halve(Pipe *pipe) {
    pipe->cwnd = pipe->ssthresh = fmaxf(floorf(pipe->cwnd / 2), 2);
    pipe->recover = pipe->next;
}

static void give_up(Pipe *pipe, Packet *one) {
    if (one->state == OUT) one->state = GONE, pipe->flying--, pipe->gone++;
}

static void grow(Pipe *pipe, float delivered, bool recovering) {
    if (pipe->cwnd >= pipe->ssthresh) pipe->cwnd += !recovering && pipe->limited ? delivered / pipe->cwnd : 0;
    else if (pipe->cwnd < 2 * (float)pipe->most_flying) pipe->cwnd = fminf(pipe->cwnd + delivered, pipe->ssthresh);
}

/* A way keeps its order, so whatever left before `serial` has come or is lost. */
static void on_ack(Pipe *pipe, uint32_t serial) {
    int delivered = 0, gone = pipe->gone;
    bool lost = false;
    for (uint32_t seq = pipe->una; seq != pipe->next; seq++) {
        Packet *one = packet(pipe, seq);
        if (one->state == SACKED) continue;
        if (one->got && one->got <= serial) {
            *(one->state == OUT ? &pipe->flying : &pipe->gone) -= 1;
            one->state = SACKED, delivered++;
        } else if (one->state == OUT && one->sent <= serial) {
            give_up(pipe, one), lost = true;
        } else if (!pipe->wounded && !gone) {
            break; /* the rest left later */
        }
    }
    if (!delivered && !lost) return;
    if (pipe->timed && pipe->timed <= serial) {
        if (!lost && !pipe->probed && !pipe->backoff) pipe->srtt_s += ((float)(all.now_s - pipe->timed_s) - pipe->srtt_s) / 8;
        pipe->timed = 0;
    }
    int offer = LESSER(2 * pipe->most_flying + SPARE_OFFER, MOST_OFFER);
    if (offer > pipe->offer) pipe->offer = LESSER(offer, pipe->offer + 2 * delivered);
    bool recovering = pipe->una < pipe->recover;
    if ((lost || pipe->probed) && !recovering) halve(pipe);
    else grow(pipe, (float)delivered, recovering);
    uint32_t una = pipe->una;
    while (pipe->una != pipe->next && packet(pipe, pipe->una)->state == SACKED) pipe->una++;
    if (una != pipe->una) pipe->backoff = 0, pipe->moved_s = all.now_s;
    pipe->probed = false;
    if (pipe->una == pipe->end) drop_ring(pipe);
    if (una != pipe->una || lost) set_timer(pipe);
    if (pipe->gone || pipe->next != pipe->end) transmit(pipe, lost && !recovering);
}

static void on_timer(Pipe *pipe) {
    bool early = pipe->due_s > pipe->armed_s;
    pipe->armed_s = INFINITY;
    if (early) return arm(pipe);
    if (all.now_s > pipe->moved_s + STUCK_S) return tcp_close(number_of(pipe), ETIMEDOUT);
    if (may_probe(pipe)) {
        if (pipe->next == pipe->end) give_up(pipe, packet(pipe, pipe->next - 1));
        pipe->probed = true, all.tail_probes++;
        transmit(pipe, 1);
    } else {
        if (!pipe->backoff++) halve(pipe);
        pipe->cwnd = 1, all.timeouts++;
        for (uint32_t seq = pipe->una; seq != pipe->next; seq++) give_up(pipe, packet(pipe, seq));
        transmit(pipe, 0);
    }
    set_timer(pipe);
}

static void widen_ring(Pipe *pipe) {
    uint32_t mask = pipe->ring ? 2 * pipe->mask + 1 : SMALL_BLOCK_BYTES / sizeof(Packet) - 1;
    Packet *ring = block_take((mask + 1) * sizeof(Packet));
    for (uint32_t seq = pipe->una; seq != pipe->end; seq++) ring[seq & mask] = *packet(pipe, seq);
    drop_ring(pipe);
    pipe->ring = ring, pipe->mask = mask;
}

/* Queues `size` bytes, which begin with this head. `tcp_send` must follow. */
void tcp_write(uint32_t number, const uint8_t *head, size_t head_size, size_t size) {
    Pipe *pipe = &pipes[number];
    if (pipe->next != pipe->end) {
        Packet *last = packet(pipe, pipe->end - 1);
        size_t taken = LESSER(size, (size_t)(MSS - last->size));
        last->size = (uint16_t)(last->size + taken), size -= taken;
    }
    for (size_t taken; (taken = LESSER(size, (size_t)MSS)); size -= taken) {
        if (pipe->end - pipe->una == pipe->mask) widen_ring(pipe);
        *packet(pipe, pipe->end++) = (Packet){.size = (uint16_t)taken};
    }
    Message *message = block_take(sizeof(Message) + head_size);
    *message = (Message){NULL, pipe->end - 1, (uint32_t)head_size};
    memcpy(message->head, head, head_size);
    *(pipe->first ? &pipe->final->next : &pipe->first) = message;
    pipe->final = message, pipe->first_last = pipe->first->last;
}

void tcp_send(uint32_t pipe) { transmit(&pipes[pipe], 0); }

/* The receiver */

static void on_segment(Pipe *pipe, const Item *item) {
    Pipe *back = back_of(pipe);
    bool holes = item->size && (pipe->heard != item->serial - 1 || pipe->received != item->seq);
    if (item->size) {
        for (uint32_t seq = item->seq, end = seq + packets_in(item); seq != end; seq++) {
            pipe->heard = item->serial + (seq - item->seq);
            if (seq >= pipe->received && !packet(pipe, seq)->got) packet(pipe, seq)->got = pipe->heard;
        }
        pipe->owed += item->size;
        while (pipe->received != pipe->next && packet(pipe, pipe->received)->got) pipe->received++;
    }
    if (back->una != back->next) on_ack(back, item->ack);
    bool whole = false;
    for (; pipe->first && pipe->first_last < pipe->received; drop_message(pipe)) {
        if (pipe->first->head_size) host_receive(number_of(back), pipe->first->head, pipe->first->head_size), whole = true;
        else blind_receive();
    }
    if (whole) host_serve(back->socket.host);
    if (!pipe->owed) return;
    if (holes || pipe->owed > MSS || pipe->received < QUICK_ACKS) emit(back, SEGMENT, 0, 0);
    else if (!pipe->delaying) pipe->delaying = true, wake(pipe, DELAYED_ACK, all.now_s + DELAYED_ACK_S);
}

/* Connections */

static void send_syn(Pipe *pipe) {
    if (all.now_s > pipe->moved_s + STUCK_S) return tcp_close(number_of(pipe), ETIMEDOUT);
    all.lost_syns += pipe->backoff > 0;
    wake(pipe, SYN_AGAIN, all.now_s + (1 << pipe->backoff++));
    pipe->sent_s = all.now_s;
    emit(pipe, SYN, 0, 0);
}

/* Returns the dialler's pipe. It is news once connected, unless a pump has it by then. */
API uint32_t sim_connect(uint32_t source, uint32_t target, uint32_t there, uint32_t back) {
    if (pipe_count == MOST_PIPES) abort();
    for (int i = 0; i < 2; i++) {
        Pipe *pipe = &pipes[pipe_count++];
        *pipe = (Pipe){.open = true, .cwnd = FIRST_WINDOW, .offer = FIRST_OFFER, .ssthresh = 1e9f, .due_s = INFINITY,
                       .armed_s = INFINITY, .moved_s = all.now_s, .sent_s = all.now_s,
                       .way = i ? back : there, .socket.host = i ? target : source};
        pipe->links = way_links(pipe->way, 0, &pipe->fours);
    }
    all.connections++;
    send_syn(&pipes[pipe_count - 2]);
    return pipe_count - 2;
}

void tcp_close(uint32_t pipe, int cause) {
    if (!pipes[pipe].open) return;
    pipes[pipe].open = pipes[pipe ^ 1].open = false;
    host_lose(pipe, cause), host_lose(pipe ^ 1, cause);
}

int64_t tcp_handle(const Item *item) {
    Pipe *pipe = &pipes[item->subject], *back = back_of(pipe);
    if (!pipe->open) return NO_NEWS;
    switch (item->kind) {
    case SEGMENT: on_segment(pipe, item); break;
    case RETRANSMIT: if (item->seq == pipe->timer) on_timer(pipe); break;
    case DELAYED_ACK: pipe->delaying = false; if (pipe->owed) emit(back, SEGMENT, 0, 0); break;
    case SYN_AGAIN: if (!pipe->established) send_syn(pipe); break;
    case SYN: back->established = true, emit(back, SYN_ACK, 0, 0); break;
    case SYN_ACK:
        if (back->established) break;
        back->established = true, back->backoff = 0;
        back->srtt_s = pipe->srtt_s = (float)(all.now_s - back->sent_s);
        transmit(back, 0);
    }
    return NO_NEWS;
}
