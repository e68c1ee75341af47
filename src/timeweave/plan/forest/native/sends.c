/* A call's strands as the sends of a schedule, with each route listed once. */
#include "forest.h"

typedef struct {
    int64_t chunk, route;
    int64_t depth;              /* the hops between it and the root */
    int64_t flight_ps, flown_ps; /* its own latency, and with that of those hops */
    int64_t relay;              /* its outer host if that passes the chunk on, or -1 */
} Send;

typedef struct {
    const int64_t *latency_ps; /* by link */
    Send *sends;
    int64_t *send_of;         /* by node of one tree */
    int64_t *offsets;         /* of the routes */
    int32_t *links;
    int32_t *slots;           /* a hash table of the routes, with -1 in an empty slot */
    int64_t slot_count;       /* a power of two */
    int64_t send_count, route_count;
} Listing;

static uint64_t hash_of(const Tree *tree, const int32_t *route) {
    uint64_t hash = 0;
    EACH_LINK(at, tree, route)
        hash = ((hash ^ hash >> 31) + (uint64_t)*at + 1) * 0x9E3779B97F4A7C15u;
    return hash;
}

static int64_t number_of(Listing *listing, const Tree *tree, const int32_t *route) {
    int64_t length = 0;
    int32_t *end = listing->links + listing->offsets[listing->route_count];
    EACH_LINK(at, tree, route) end[length++] = *at;
    for (int64_t slot = (int64_t)(hash_of(tree, route) >> 32);; slot++) {
        int32_t *entry = &listing->slots[slot & (listing->slot_count - 1)];
        if (*entry < 0) {
            *entry = (int32_t)listing->route_count++;
            listing->offsets[*entry + 1] = listing->offsets[*entry] + length;
            return *entry;
        }
        const int64_t *offset = &listing->offsets[*entry];
        if (offset[1] - offset[0] == length &&
            !memcmp(listing->links + offset[0], end, (size_t)length * sizeof *end))
            return *entry;
    }
}

/* Each of these strands is a chunk. */
API void forest_sends(const Forest *forest, int64_t width, const int64_t *strands, int64_t count,
                      Listing *listing) {
    Lane reader = {.fabric = &(Fabric){.width = width}, .forest = forest};
    for (int64_t chunk = 0; chunk < count; chunk++) {
        Tree tree = tree_of(&reader, strands[chunk]);
        for (int node = 0; node < tree.strand->nodes; node++) {
            if (!has_hop(&tree, node))
                continue;
            Send send = {chunk, number_of(listing, &tree, route_of(&tree, node)), 0, 0, 0, -1};
            EACH_LINK(at, &tree, route_of(&tree, node)) send.flight_ps += listing->latency_ps[*at];
            listing->sends[listing->send_of[node] = listing->send_count++] = send;
        }
        for (int node = 0; node < tree.strand->nodes; node++) {
            if (!has_hop(&tree, node))
                continue;
            Send *send = &listing->sends[listing->send_of[node]];
            send->flown_ps = send->flight_ps;
            for (int top = tree.parent[node]; has_hop(&tree, top); top = tree.parent[top]) {
                Send *above = &listing->sends[listing->send_of[top]];
                send->depth++, send->flown_ps += above->flight_ps;
                above->relay = tree.host[top];
            }
        }
    }
}

/* A number for each strand, which is the same for strands that take the same routes. */
API void forest_fingerprints(const Forest *forest, int64_t width, const int64_t *strands,
                             int64_t count, uint64_t *found) {
    Lane reader = {.fabric = &(Fabric){.width = width}, .forest = forest};
    for (int64_t at = 0; at < count; at++) {
        Tree tree = tree_of(&reader, strands[at]);
        found[at] = 0;
        for (int node = 0; node < tree.strand->nodes; node++)
            if (has_hop(&tree, node)) {
                uint64_t hash = hash_of(&tree, route_of(&tree, node));
                found[at] += hash ^ hash >> 29;
            }
    }
}
