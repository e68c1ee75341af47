/* After a search, a strand joins another of its stream if the links have room for that. Halving
 * leaves many more trees, and so routes, than the few full links call for. */
#include "forest.h"

enum { MOST_LEADERS = 16 }; /* of a stream's trees that a strand tries */

/* Take these bytes from what the tree's links have to spare. False if one then has too little. */
static bool take(const Tree *tree, double bytes, double *spare) {
    bool fits = true;
    for (int node = 0; node < tree->strand->nodes; node++)
        if (has_hop(tree, node))
            EACH_LINK(link, tree, route_of(tree, node)) fits &= (spare[*link] -= bytes) >= 0;
    return fits;
}

/* The strands come stream by stream. One that joins another is left with no grains. */
API void forest_merge(const Forest *forest, int64_t width, const int64_t *strands, int64_t count,
                      double *spare) {
    Lane reader = {.fabric = &(Fabric){.width = width}, .forest = forest};
    Tree leaders[MOST_LEADERS];
    for (int64_t at = 0, known = 0; at < count; at++) {
        Tree tree = tree_of(&reader, strands[at]);
        Strand *own = tree.strand;
        if (own->is_steady) /* it is spread over the ports on purpose */
            continue;
        if (known && leaders[0].strand->stream != own->stream)
            known = 0;
        take(&tree, -own->bytes, spare);
        for (int turn = 0; turn < known && turn < MOST_LEADERS && own->grains; turn++) {
            Strand *leader = leaders[turn].strand;
            if (take(&leaders[turn], own->bytes, spare))
                leader->bytes += own->bytes, leader->grains += own->grains, own->grains = 0;
            else
                take(&leaders[turn], -own->bytes, spare);
        }
        if (own->grains) {
            take(&tree, own->bytes, spare);
            leaders[known++ % MOST_LEADERS] = tree;
        }
    }
}
