/* The shape of the tree in hand: depths, heights and seats. Nothing here books a byte. */
#include "forest.h"

/* Raise the heights above a node to suit its own. */
static void raise_heights(const Tree *tree, int node) {
    for (; has_hop(tree, node); node = tree->parent[node]) {
        const Note *own = &tree->notes[node];
        Span *above = &tree->notes[tree->parent[node]].height;
        float flight_s = own->height.flight_s + own->latency_s;
        if (own->height.hops < above->hops && flight_s <= above->flight_s)
            return;
        above->hops = own->height.hops < above->hops ? above->hops : own->height.hops + 1;
        above->flight_s = flight_s > above->flight_s ? flight_s : above->flight_s;
    }
}

void note_host(const Tree *tree, int node) {
    tree->lane->seen[tree->host[node]] = (Seen){tree->lane->visit, node};
}

/* Call this before any other function here, once for each tree that is taken in hand. */
void take_notes(const Tree *tree) {
    int nodes = tree->strand->nodes;
    tree->lane->visit++;
    for (int node = 0; node < nodes; node++) {
        float latency_s = has_hop(tree, node) ? latency_of(tree, route_of(tree, node)) : 0;
        tree->notes[node] = (Note){{0, 0}, latency_s, 0};
        if (tree->parent[node] != LOOSE || !is_guest(tree, node))
            note_host(tree, node);
    }
    for (int node = 0; node < nodes; node++)
        if (has_hop(tree, node)) {
            tree->notes[tree->parent[node]].children++;
            raise_heights(tree, node);
        }
}

/* The host's node, or -1. */
int node_of(const Tree *tree, int host) {
    const Seen *seen = &tree->lane->seen[host];
    return seen->visit == tree->lane->visit ? (int)seen->node : -1;
}

/* Its hops are UNREACHED if the node is `barred`, hangs from that, or does not reach the root. */
Span depth_of(const Tree *tree, int node, int barred) {
    Span depth = {0, 0};
    for (; tree->parent[node] != node; node = tree->parent[node]) {
        if (node == barred || tree->parent[node] == LOOSE)
            return (Span){UNREACHED, 0};
        depth.hops++, depth.flight_s += tree->notes[node].latency_s;
    }
    return depth;
}

/* The latency that so many new hops may have, between that depth and a branch of that height.
 * Negative if the tree would be too deep. */
float spare_flight_s(const Tree *tree, Span depth, int hops, Span height) {
    if (depth.hops + hops + height.hops > tree->strand->most_hops)
        return -1;
    return (float)tree->lane->rules->most_flight_s - depth.flight_s - height.flight_s;
}

void attach(const Tree *tree, int node, int parent, const int32_t *route) {
    if (tree->parent[node] != LOOSE)
        tree->notes[tree->parent[node]].children--;
    tree->parent[node] = parent;
    tree->notes[parent].children++;
    copy_route(tree, route, route_of(tree, node));
    tree->notes[node].latency_s = latency_of(tree, route);
    raise_heights(tree, node);
}

/* A guest gives up its seat. */
void detach(const Tree *tree, int node) {
    tree->notes[tree->parent[node]].children--;
    tree->parent[node] = LOOSE;
    if (is_guest(tree, node))
        tree->lane->seen[tree->host[node]].visit = 0;
}

/* A loose guest that has children keeps its seat. */
static bool is_empty(const Tree *tree, int seat) {
    return tree->parent[seat] == LOOSE && !tree->notes[seat].children;
}

/* Give a host the first empty seat, which the caller knows of and must attach at once. */
int seat_guest(const Tree *tree, int host) {
    int seat = tree->strand->members;
    while (!is_empty(tree, seat))
        seat++;
    tree->host[seat] = host, tree->passes_on[seat] = true;
    tree->notes[seat] = (Note){{0, 0}, 0, 0};
    note_host(tree, seat);
    return seat;
}

int empty_seats(const Tree *tree) {
    int count = 0;
    for (int seat = tree->strand->members; seat < tree->strand->nodes; seat++)
        count += is_empty(tree, seat);
    return count;
}
