/* Switches that hash a datagram's addresses and source port, each for itself, among their shortest ways. */
#include "simulator.h"

enum { FAR = UINT8_MAX };

static const int32_t *tails, *heads, *firsts, *trunks; /* each node's links to switches are from its first to the next's */
static uint8_t **distances;                            /* to each switch, once that has been asked for */
static int node_count;
static uint64_t salt;
typedef void (*Chooser)(uint32_t port, uint32_t entry, uint16_t *links);
static Chooser chooser; /* in place of the hash, if Python gives one */

/* The arrays must last as long as the simulation. */
API void sim_switches(int nodes, const int32_t *tail, const int32_t *head, const int32_t *first, const int32_t *trunk,
                      uint64_t seed, Chooser given) {
    while (node_count) free(distances[--node_count]);
    free(distances);
    distances = zeroed((size_t)(node_count = nodes) * sizeof *distances);
    tails = tail, heads = head, firsts = first, trunks = trunk, salt = seed, chooser = given;
}

static const uint8_t *distances_to(int goal) {
    if (distances[goal]) return distances[goal];
    uint8_t *far = distances[goal] = memset(zeroed((size_t)node_count), FAR, (size_t)node_count);
    far[goal] = 0;
    for (bool changed = true; changed;) {
        changed = false;
        for (const int32_t *link = trunks; link < trunks + firsts[node_count]; link++)
            if (far[heads[*link]] + 1 < far[tails[*link]]) far[tails[*link]] = far[heads[*link]] + 1, changed = true;
    }
    return far;
}

static uint64_t mix(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9u, bits = (bits ^ bits >> 27) * 0x94d049bb133111ebu;
    return bits ^ bits >> 31;
}

/* Lists the links from one host's port to another's entry, each plus one, and then a zero. False if there is no way. */
API int sim_hashed_way(uint32_t port, uint32_t entry, uint32_t source_port, uint16_t *links) {
    uint64_t flow = (uint64_t)port << 40 | (uint64_t)entry << 16 | source_port;
    if (chooser) return chooser(port, entry, links), true;
    *links++ = (uint16_t)(port + 1);
    if (port != entry) {
        const uint8_t *far = distances_to(tails[entry]);
        if (far[heads[port]] > MOST_HASHED_LINKS - 3) return false;
        for (int node = heads[port]; far[node]; node = heads[links[-1] - 1]) {
            int32_t nearer[firsts[node + 1] - firsts[node]];
            uint64_t count = 0;
            for (const int32_t *link = trunks + firsts[node]; link < trunks + firsts[node + 1]; link++)
                if (far[heads[*link]] < far[node]) nearer[count++] = *link;
            *links++ = (uint16_t)(nearer[mix(mix(salt + (uint64_t)node) ^ flow) % count] + 1);
        }
        *links++ = (uint16_t)(entry + 1);
    }
    *links = 0;
    return true;
}

uint32_t link_head(uint32_t link) { return (uint32_t)heads[link]; }
