/* The queue of events: a wheel for the next 4 ms, and a heap for the rest.
 *
 * Events within one tick, which is shorter than a full packet at 100 Gb/s, happen in the order in
 * which they were scheduled. That spares a sort, and keeps every connection's packets in order.
 */
#include "foresight.h"
#include "simulator.h"

#define TICK_S (1.0 / (1 << 21))

enum { TICKS = 1 << 13, CHUNK_ITEMS = 16 };

typedef struct Chunk {
    struct Chunk *next;
    Item items[CHUNK_ITEMS];
} Chunk;

typedef struct { Chunk *first, *last; } Slot;
typedef struct { int64_t tick, order; Item item; } Later;

State all;
static int64_t tick, order;
static Slot slots[TICKS];
static uint8_t filled[TICKS]; /* of each slot's last chunk */
static uint64_t occupied[TICKS / 64];
static int taken; /* of the present slot's first chunk */
static int fetched; /* so many more of the present slot's items have had their memory fetched */
static Chunk *spare;
static Later *heap;
static size_t heap_count, heap_room;

void clock_reset(void) {
    for (int i = 0; i < TICKS; i++)
        if (slots[i].first) slots[i].last->next = spare, spare = slots[i].first;
    memset(slots, 0, sizeof slots), memset(filled, 0, sizeof filled);
    memset(occupied, 0, sizeof occupied);
    tick = taken = 0, heap_count = 0;
}

double chance(void) {
    all.random = all.random * 6364136223846793005u + 1442695040888963407u;
    return ((float)(all.random >> 41) + 0.5f) / (1 << 23);
}

double late_s(void) { return -all.jitter_s * logf((float)chance()); }

bool moderates_interrupts(void) { return all.train_packets > 1 && all.jitter_s > 0; }

/* A card with offloads interrupts at a steady rate. Its host then handles many frames with its memory
 * in the cache, and is as late on average.
 */
double noticed_s(uint32_t host, double at_s) {
    if (!moderates_interrupts()) return at_s + late_s();
    double period_s = 2 * all.jitter_s, phase = (uint16_t)(host * 40503u) / 65536.0;
    return ((double)(int64_t)(at_s / period_s + phase + 1) - phase) * period_s;
}

static bool sooner(const Later *a, const Later *b) {
    return a->tick < b->tick || (a->tick == b->tick && a->order < b->order);
}

static Item *heap_settle(size_t i, Later later) {
    for (; i && sooner(&later, &heap[(i - 1) / 2]); i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
    heap[i] = later;
    return &heap[i].item;
}

static __attribute__((noinline)) Item *heap_place(int64_t at) {
    heap = reserve(heap, &heap_room, heap_count + 1, sizeof *heap);
    return heap_settle(heap_count++, (Later){.tick = at, .order = order++});
}

static void heap_pop(void) {
    size_t i = 0, count = --heap_count;
    for (size_t child; (child = 2 * i + 1) < count; i = child) {
        child += sooner(&heap[child + 1], &heap[child]);
        heap[i] = heap[child];
    }
    heap_settle(i, heap[count]);
}

static inline Item *wheel_place(int64_t at) {
    size_t i = (size_t)at % TICKS;
    Slot *slot = &slots[i];
    if (filled[i] % CHUNK_ITEMS == 0) {
        Chunk *chunk = spare ? spare : zeroed(sizeof(Chunk));
        spare = chunk->next, chunk->next = NULL;
        *(slot->first ? &slot->last->next : &slot->first) = chunk;
        slot->last = chunk, filled[i] = 0, occupied[i / 64] |= 1ull << i % 64;
    }
    return &slot->last->items[filled[i]++];
}

inline __attribute__((always_inline)) Item *schedule(double at_s, const Item *item) {
    int64_t at = (int64_t)(fmin(at_s, 1e9) / TICK_S);
    at = at < tick ? tick : at;
    Item *copy = at - tick < TICKS ? wheel_place(at) : heap_place(at);
    *copy = *item;
    copy->offset_s = (float)(at_s - (double)at * TICK_S);
    return copy;
}

static int64_t next_tick(void) {
    for (int64_t at = tick; at - tick < TICKS; at = (at | 63) + 1) {
        uint64_t bits = occupied[at % TICKS / 64] >> at % 64;
        if (bits) return at + __builtin_ctzll(bits);
    }
    return heap_count ? heap[0].tick : INT64_MAX;
}

static void turn_to(int64_t at) {
    for (tick = at; heap_count && heap[0].tick - tick < TICKS; heap_pop())
        *wheel_place(heap[0].tick) = heap[0].item;
}

/* Memory is what limits the speed. So a tick's packets first ask for theirs together, in rounds,
 * as each round's addresses come from the last's. A large cluster's do so some at a time.
 */
static void prefetch(size_t i) {
    enum { MOST = 96 };
    const Item *landing[MOST];
    int count = fetched = 0;
    const Chunk *chunk = slots[i].first;
    for (; chunk && fetched <= MOST - CHUNK_ITEMS; chunk = chunk->next) {
        const Item *item = chunk->items + (fetched ? 0 : taken), *end = chunk->items + (chunk->next ? CHUNK_ITEMS : filled[i]);
        for (; item < end; item++, fetched++) {
            if (item->links) link_prefetch(item);
            landing[count] = item, count += !(item->links >> 16 | item->kind | item->fours);
            if (item->kind == WAKE) foresee(item->subject, NULL);
        }
    }
    tcp_prefetch(landing, count);
    fetch_foreseen();
    if (!chunk) chunk = slots[(i + 1) % TICKS].first, fetched += MOST; /* the few that this tick adds are in the cache */
    for (int items = 0; chunk && items < MOST; chunk = chunk->next, items += CHUNK_ITEMS) fetch(chunk, sizeof *chunk);
}

static inline Item take(size_t i) {
    Slot *slot = &slots[i];
    Chunk *chunk = slot->first;
    Item item = chunk->items[taken++];
    if (taken == (chunk->next ? CHUNK_ITEMS : filled[i])) {
        if (!(slot->first = chunk->next)) filled[i] = 0, occupied[i / 64] &= ~(1ull << i % 64);
        chunk->next = spare, spare = chunk, taken = 0;
    }
    return item;
}

static int64_t handle(const Item *item) {
    switch (item->kind) {
    case DATAGRAM: return news(DATAGRAM_CAME, item->subject);
    case BELL: return news(BELL_RANG, item->subject);
    case WAKE: return host_wake(item), NO_NEWS;
    case BLIND_PIECE: return blind_send(item), NO_NEWS;
    case UNIT: return burst_arrive(item), NO_NEWS;
    default: return tcp_handle(item);
    }
}

/* Returns the first news, or none once it is `until_s`. */
API int64_t sim_run(double until_s) {
    int64_t last = (int64_t)(fmin(until_s, 1e9) / TICK_S);
    for (int64_t at; (at = next_tick()) <= last;) {
        if (at > tick) turn_to(at), fetched = 0;
        double tick_s = (double)at * TICK_S;
        for (size_t i = (size_t)at % TICKS; slots[i].first;) {
            if (!fetched) prefetch(i);
            Item item = take(i);
            fetched--;
            double at_s = tick_s + item.offset_s;
            all.events++;
            if (item.links) {
                cross(&item, at_s);
                continue;
            }
            all.now_s = fmax(all.now_s, at_s);
            int64_t found = handle(&item);
            if (found) return found;
        }
    }
    if (last > tick) turn_to(last);
    all.now_s = fmax(all.now_s, until_s);
    return NO_NEWS;
}

/* Forgets the last simulation. `wires` gets the new one's links, for Python to fill in. */
API State *sim_reset(int host_count, int link_count, uint64_t seed, Wire **wires) {
    clock_reset(), foresight_reset(), tcp_reset(), bursts_reset(), hosts_reset(host_count);
    *wires = links_reset(link_count);
    all = (State){.random = seed};
    return &all;
}
