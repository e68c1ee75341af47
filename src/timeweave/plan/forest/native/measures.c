/* What Python asks about many strands at once. */
#include "forest.h"

/* Add the strands' bytes to `load`, which has every layer. */
API void forest_load(Lane *lane, const int64_t *strands, int64_t count, double *load) {
    for (int64_t at = 0; at < count; at++) {
        Tree tree = tree_of(lane, strands[at]);
        for (int node = 0; node < tree.strand->nodes; node++)
            if (has_hop(&tree, node))
                EACH_LAYER(offset, &tree) EACH_LINK(link, &tree, route_of(&tree, node))
                    load[offset + *link] += tree.strand->bytes;
    }
}

/* For each strand: the largest part of a hot link that it takes, and what halving it may gain. */
API void forest_coarseness(Lane *lane, const int64_t *strands, int64_t count, double *found) {
    for (int64_t at = 0; at < count; at++) {
        Tree tree = tree_of(lane, strands[at]);
        double largest = 0, gain = 0;
        for (int node = 0; node < tree.strand->nodes; node++)
            if (has_hop(&tree, node))
                EACH_LINK(number, &tree, route_of(&tree, node)) {
                    const Link *link = &lane->links[*number];
                    if (link->price < lane->rules->hot)
                        continue;
                    double part = tree.strand->bytes * link->per_byte;
                    largest = part > largest ? part : largest;
                    gain += (link->price < 1e3 ? link->price : 1e3) * part * part;
                }
        found[2 * at] = largest, found[2 * at + 1] = gain;
    }
}

/* For each strand: the most hops from its root, and the most seconds of latency. */
API void forest_heights(Lane *lane, const int64_t *strands, int64_t count, double *found) {
    for (int64_t at = 0; at < count; at++) {
        Tree tree = tree_of(lane, strands[at]);
        take_notes(&tree);
        Span height = tree.notes[tree.strand->root].height;
        found[2 * at] = height.hops, found[2 * at + 1] = height.flight_s;
    }
}
