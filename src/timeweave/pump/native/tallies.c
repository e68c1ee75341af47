/* Counts packets by this host's own address, which tells Python the port. Only a pump with sockets does. */
#include "internal.h"

enum { ASKED_CONNECTIONS = 64 }; /* at each call, in turn: each costs a system call with the lock held */

/* NULL if the table is full, until it is next read. */
Tally *tally_of(Pump *pump, const uint8_t *address) {
    uint32_t key;
    if (!pump->most_threads) return NULL;
    if (!pump->tallies) pump->tallies = zeroed(TALLIES * sizeof(Tally));
    memcpy(&key, address, sizeof key);
    for (uint32_t tries = 0, place = key * 0x9E3779B1u >> 16; tries < 16; tries++, place++) {
        Tally *tally = &pump->tallies[place % TALLIES];
        if (!tally->is_used) *tally = (Tally){.address = key, .is_used = true};
        if (tally->address == key) return tally;
    }
    return NULL;
}

int pump_tallies(Pump *pump, Tally *tallies) {
    int count = 0;
    lock(pump);
    for (uint32_t i = 0, asked = 0; i < pump->connection_room && asked < ASKED_CONNECTIONS; i++) {
        Connection *connection = pump->connections[pump->next_tallied++ % pump->connection_room];
        asked += connection && connection_tally(pump, connection);
    }
    for (int i = 0; pump->tallies && i < TALLIES; i++) {
        if (pump->tallies[i].is_used) tallies[count++] = pump->tallies[i];
        pump->tallies[i].is_used = false;
    }
    unlock(pump);
    return count;
}
