/* Carries the pumps' datagrams in memory, on two threads. It loses, repeats, reorders, cuts and damages
 * them, and plays old ones again long after their channels have ended. A lane begins with its host.
 */
#pragma once

#include "common.h"
#include "datagrams.h"

#include <errno.h>
#include <unistd.h>

#ifndef DATAGRAMS
#define DATAGRAMS 0
#endif

enum { WIRES = 2, WIRE_PORTS = 8, DEAD_PORT = 5, KEPT_BURSTS = 64 };

typedef struct {
    int from;
    Way way;
    int64_t length, datagram_bytes;
    uint8_t bytes[UINT16_MAX];
} Kept;

typedef struct {
    pthread_t thread;
    uint64_t state;
    Kept recent[KEPT_BURSTS], old[KEPT_BURSTS], burst;
} Wire;

static Wire wires[WIRES];
static Pump **wired;
static int wired_count;
static bool wires_end;

static inline int wire_below(Wire *wire, int64_t limit) { return (int)(mixed(wire->state += 0xD1B54A32D192ED03u) % (uint64_t)limit); }

static inline void wire_push(const Kept *kept, int64_t at, int64_t length) {
    uint8_t back[LANE_BYTES] = {(uint8_t)kept->from};
    pump_push_burst(wired[kept->way.lane[0]], back, kept->bytes + at, length, kept->datagram_bytes);
}

static inline void wire_carry(Wire *wire, Kept *burst) {
    int64_t size = burst->datagram_bytes, count = (burst->length + size - 1) / size;
    int64_t cut = wire_below(wire, count) * size, rest = LESSER(cut + size, burst->length);
    Kept *recent = &wire->recent[wire_below(wire, KEPT_BURSTS)], *old = &wire->old[wire_below(wire, KEPT_BURSTS)];
    if (burst->way.port == DEAD_PORT) return;
    switch (wire_below(wire, 200)) {
    case 0: case 1: case 2: return;
    case 3: case 4: return wire_push(burst, 0, cut), wire_push(burst, rest, burst->length - rest);
    case 5: case 6: return wire_push(burst, cut, burst->length - cut), wire_push(burst, 0, cut);
    case 7: return wire_push(burst, 0, wire_below(wire, burst->length));
    case 8: burst->bytes[wire_below(wire, burst->length)] ^= (uint8_t)(1 << wire_below(wire, 8)); break;
    case 9: burst->bytes[cut + wire_below(wire, rest - cut) % 200] ^= (uint8_t)(1 << wire_below(wire, 8)); break;
    case 10: case 11: wire_push(burst, 0, burst->length); break;
    case 12: case 13: case 14: wire_push(recent, 0, recent->length), *recent = *burst; return;
    case 15: case 16: case 17: wire_push(old, 0, old->length); break;
    case 18: *old = *burst;
    }
    wire_push(burst, 0, burst->length);
}

static inline void *wire_work(void *argument) {
    Wire *wire = argument;
    for (Kept *burst = &wire->burst; !__atomic_load_n(&wires_end, __ATOMIC_RELAXED);) {
        bool is_idle = true;
        for (int from = 0; from < wired_count; from++) {
            for (int turn = 0; turn < 8; turn++) {
                burst->length = pump_pull_burst(wired[burst->from = from], (uint8_t *)&burst->way, burst->bytes, &burst->datagram_bytes);
                if (!burst->length) break;
                wire_carry(wire, burst), is_idle = false;
            }
            lock(wired[from]), unlock_and_wake(wired[from]);
        }
        if (is_idle) usleep(200);
    }
    code_close(wired[0]);
    return NULL;
}

/* With any MTU. */
static inline void wires_spray(Pump *pump) {
    static const int32_t sizes[] = {548, 1472, 8972, 8972, 65000};
    int32_t size = sizes[below(COUNT(sizes))];
    CHECK(pump_spray(pump, &(Spraying){any(), size, one_in(4) ? size : 65000, WIRE_PORTS, 0, 0, 0}));
}

/* As its peers would see a restart: it forgets its channels, with all that they had. */
static inline void wires_restart(Pump *pump) {
    lock(pump);
    for (uint32_t place = 0; place < pump->connection_room; place++)
        if (pump->connections[place] && !one_in(3)) connection_break(pump, pump->connections[place], ECONNRESET);
    unlock_and_wake(pump);
    wires_spray(pump);
}

static inline void wires_start(Pump **pumps, int count) {
    wired = pumps, wired_count = count;
    for (Wire *wire = wires; wire < wires + WIRES; wire++) {
        wire->state = any();
        CHECK(!pthread_create(&wire->thread, NULL, wire_work, wire));
    }
}

static inline void wires_stop(void) {
    __atomic_store_n(&wires_end, true, __ATOMIC_RELAXED);
    for (Wire *wire = wires; wire < wires + WIRES; wire++) pthread_join(wire->thread, NULL);
}
