/* The source ports that datagrams may take between two addresses, where others would cross a link that
 * is drained or has a ceiling. Whoever traces their routes says which. A mask has a bit for each port.
 */
#include "spray.h"

static Mask *place_of(const Spray *spray, uint64_t addresses) {
    uint32_t place = (uint32_t)(addresses * UINT64_C(0x9E3779B97F4A7C15) >> 32);
    for (;; place++) {
        Mask *mask = &spray->masks[place & (spray->mask_room - 1)];
        if (!mask->is_used || mask->addresses == addresses) return mask;
    }
}

static uint64_t addresses_of(const uint8_t *lane) {
    uint64_t addresses;
    memcpy(&addresses, lane, sizeof addresses);
    return addresses;
}

static void widen(Spray *spray) {
    Mask *old = spray->masks;
    uint32_t room = spray->mask_room;
    spray->masks = zeroed((spray->mask_room = room ? 2 * room : 16) * sizeof(Mask));
    while (room--)
        if (old[room].is_used) *place_of(spray, old[room].addresses) = old[room];
    free(old);
}

void pump_spray_ports(Pump *pump, const uint8_t *lane, uint64_t ports) {
    lock(pump);
    Spray *spray = pump->spray;
    if (spray && 2 * spray->mask_count >= spray->mask_room) widen(spray);
    if (spray) {
        Mask *mask = place_of(spray, addresses_of(lane));
        spray->mask_count += !mask->is_used;
        *mask = (Mask){addresses_of(lane), ports, true};
    }
    unlock(pump);
}

/* This port if it is allowed, and else another that is, always the same. */
uint8_t allowed_port(const Spray *spray, const uint8_t *lane, uint8_t port) {
    uint64_t ports = spray->mask_room ? place_of(spray, addresses_of(lane))->ports : 0;
    if (spray->given.ports < 64) ports &= (UINT64_C(1) << spray->given.ports) - 1;
    if (!ports || (port < 64 && ports >> port & 1)) return port;
    for (int skipped = port % __builtin_popcountll(ports); skipped--;) ports &= ports - 1;
    return (uint8_t)__builtin_ctzll(ports);
}
