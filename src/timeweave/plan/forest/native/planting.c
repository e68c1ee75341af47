/* First trees, and the mending of trees that have lost routes or hosts. */
#include "forest.h"

/* A member from `start` up to `stop` that is fit to pass a whole shard on, or -1. Strands take
 * them in turn. */
static int choose_helper(const Tree *tree, int start, int stop) {
    int64_t turn = tree->strand - tree->lane->forest->strands;
    int node = start + (int)((turn + start) % (stop - start));
    for (int left = stop - start; left; left--, node = node + 1 < stop ? node + 1 : start)
        if (tree->passes_on[node] && !tree->lane->rules->is_slow[tree->host[node]])
            return node;
    return -1;
}

/* Every member hangs from the root, but through an envoy in each domain of each tier. A slow
 * root has only one child, a deputy that takes its place. */
static void choose_parents(const Tree *tree) {
    const Rules *rules = tree->lane->rules;
    int members = tree->strand->members, root = tree->strand->root, *parent = tree->parent;
    int tiers = tree->strand->most_hops - 1, top = -1;
    if (members > 2 && tiers && rules->is_slow[tree->host[root]]) {
        for (int reach = 2; top < 0 && reach < 2 * members; reach *= 2)
            top = choose_helper(tree, root > reach ? root - reach : 0,
                              root + reach < members ? root + reach + 1 : members);
        tiers -= top >= 0;
    }
    top = top < 0 ? root : top;
    for (int node = 0; node < members; node++)
        parent[node] = top, route_of(tree, node)[0] = NO_LINK;
    for (int tier = 0; tier < tiers && tier < rules->tier_count; tier++) {
        const int32_t *domain = rules->tiers + tier * tree->lane->fabric->hosts;
        for (int start = 0, stop = 0; start < members; start = stop) {
            while (stop < members && domain[tree->host[stop]] == domain[tree->host[start]])
                stop++;
            /* If the top or a wider domain's envoy is here, one of any two hangs from it. */
            int above = parent[start];
            if (stop - start == 1 || above != parent[start + 1] || (start <= above && above < stop))
                continue;
            int envoy = choose_helper(tree, start, stop);
            for (int node = start; node < stop && envoy >= 0; node++)
                parent[node] = node == envoy ? above : envoy;
        }
    }
    parent[top] = parent[root] = root;
}

/* Route a node's hop and those above it, where they have no route. If one can have none, the node
 * is left loose, and the answer is false. */
static bool connect_upwards(const Tree *tree, int node) {
    int parent = tree->parent[node];
    if (!has_hop(tree, node))
        return parent == node;
    int32_t *route = route_of(tree, node);
    bool has_route = route[0] != NO_LINK;
    if (connect_upwards(tree, parent)) {
        if (has_route)
            return true;
        if (first_route(tree, (Hop){tree->host[parent], tree->host[node], INFINITY, 0}, route)) {
            book(tree, route, 1);
            return true;
        }
    } else if (has_route) {
        book(tree, route, -1);
    }
    tree->parent[node] = LOOSE;
    return false;
}

static bool connect_loose(const Tree *tree, int node) {
    Strand *strand = tree->strand;
    int root = tree->host[strand->root];
    if (tree->lane->rules->may_detour)
        for (Breadth breadth = ANYWHERE; breadth <= EXHAUSTIVE && !strand->lacking; breadth++)
            if (detour(tree, node, root, INFINITY, breadth))
                return true;
    strand->lacking = strand->lacking ? strand->lacking : STRANDED;
    return false;
}

/* Complete a tree. The routes that it already has are booked, and are kept. Where that fails,
 * `lacking` says why, and a later call goes on. */
void plant(const Tree *tree) {
    Strand *strand = tree->strand;
    int members = strand->members;
    bool is_whole = true;
    strand->lacking = 0;
    if (tree->parent[strand->root] == LOOSE)
        choose_parents(tree);
    for (int node = 0; node < members; node++)
        is_whole &= connect_upwards(tree, node);
    tree->lane->work += VISIT_WORK * members / 2;
    if (is_whole)
        return;
    take_notes(tree);
    for (int turn = 0, first = draw(tree->lane, members); turn < members; turn++) {
        int node = (first + turn) % members;
        if (tree->parent[node] == LOOSE && !connect_loose(tree, node))
            return;
    }
}
