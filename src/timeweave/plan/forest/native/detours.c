/* The cheapest way from a node to the rest of its tree through any number of relays, by Dijkstra.
 *
 * The search goes inwards from the node. Its states are the hosts, each leaf as the near end of a
 * path between switches, and each leaf as the far end. So the fabric offers every leg.
 */
#include "forest.h"

enum { SAMPLED_LEAVES = 8, NEARBY_PATHS = 96 };
#define RELAY_TOLL 0.02 /* of the limit, shared by the hops that the tree may still have */

typedef struct {
    const Tree *tree;
    const Fabric *fabric;
    int node, aim; /* the search is sure to try the leaves of host `aim` */
    int near;      /* the side of a host's ports by which the search leaves it */
    Breadth breadth;
    double limit, toll;
    int64_t queued, paths;
} Search;

static void push(Search *search, Queued entry) {
    Queued *heap = search->tree->lane->queue;
    int64_t at = search->queued++;
    for (; at && heap[(at - 1) / 2].cost > entry.cost; at = (at - 1) / 2)
        heap[at] = heap[(at - 1) / 2];
    heap[at] = entry;
}

static Queued pop(Search *search) {
    Queued *heap = search->tree->lane->queue, first = heap[0], last = heap[--search->queued];
    int64_t at = 0;
    for (int64_t child; (child = 2 * at + 1) < search->queued; at = child) {
        child += child + 1 < search->queued && heap[child + 1].cost < heap[child].cost;
        if (last.cost <= heap[child].cost)
            break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
}

static void reach(Search *search, int before, int state, int by, double cost, float latency_s) {
    Lane *lane = search->tree->lane;
    const Reached *from = &lane->reached[before];
    Reached *to = &lane->reached[state];
    bool is_host = state < search->fabric->hosts, is_new = to->search != lane->search;
    cost += from->cost + search->toll * is_host;
    /* A full queue takes only new states, for each of which it has kept a place. */
    bool has_room = search->queued + search->fabric->hosts + 2 * search->fabric->leaves <
                    lane->queue_size;
    if (!(cost < search->limit) || !(is_new || (cost < to->cost && has_room)))
        return;
    Span span = {from->span.hops + is_host, from->span.flight_s + latency_s};
    *to = (Reached){cost, lane->search, span, before, by};
    push(search, (Queued){cost, state});
}

static void cross(Search *search, int before, int state, int by) {
    Lane *lane = search->tree->lane;
    const Link *link = &lane->links[by];
    reach(search, before, state, by, link_cost(lane->rules, link, search->tree->strand->bytes),
          link->latency_s);
}

/* The host at the end of a link that is nearer the root. */
static int inner_end(const Search *search, int link) {
    return search->near ? search->fabric->tail[link] : search->fabric->head[link];
}

/* Write a class's path between the leaves of a leg, and return its length or -1. */
static int path_between(const Search *search, int near, int far, int class, int32_t *into) {
    int first = search->near ? far : near, last = search->near ? near : far;
    double price = 0;
    return follow(search->tree, search->fabric->leaf_switch[first], last, class, &price, INFINITY,
                  into);
}

static void try_leaf(Search *search, int state, int far) {
    const Fabric *fabric = search->fabric;
    const Tree *tree = search->tree;
    int near = state - (int)fabric->hosts, last = search->near ? near : far;
    if (fabric->hops[last * fabric->leaves + (near + far - last)] == NO_PATH)
        return;
    int32_t *row = row_of(tree, 0), classes = fabric->classes[last];
    int first_class = draw(tree->lane, classes);
    for (int turn = 0; turn < (search->breadth == EXHAUSTIVE ? classes : 2); turn++) {
        int class = (first_class + turn) % classes;
        int length = path_between(search, near, far, class, row);
        search->paths++;
        if (length >= 0) {
            row[length] = NO_LINK;
            reach(search, state, (int)(fabric->hosts + fabric->leaves) + far, class,
                  cost_of(tree, row, 1), latency_of(tree, row));
            return;
        }
    }
}

static void leave_near_leaf(Search *search, int state) {
    const Fabric *fabric = search->fabric;
    int leaves = (int)fabric->leaves;
    bool may_roam = search->breadth != NEARBY || search->paths < NEARBY_PATHS;
    if (search->breadth == EXHAUSTIVE || (may_roam && leaves <= SAMPLED_LEAVES)) {
        for (int far = 0; far < leaves; far++)
            try_leaf(search, state, far);
        return;
    }
    Lists ports = fabric->ports[!search->near];
    for (int at = count_of(ports, search->aim); at--;)
        try_leaf(search, state, fabric->leaf[links_of(ports, search->aim)[at]]);
    try_leaf(search, state, state - (int)fabric->hosts);
    for (int turn = 0; may_roam && turn < SAMPLED_LEAVES; turn++)
        try_leaf(search, state, draw(search->tree->lane, leaves));
}

static void leave(Search *search, int state) {
    const Fabric *fabric = search->fabric;
    int hosts = (int)fabric->hosts, leaves = (int)fabric->leaves;
    if (state < hosts) {
        const int32_t *links = links_of(fabric->cables[search->near], state);
        for (int at = count_of(fabric->cables[search->near], state); at--;)
            cross(search, state, inner_end(search, links[at]), links[at]);
        links = links_of(fabric->ports[search->near], state);
        for (int at = count_of(fabric->ports[search->near], state); at--;)
            cross(search, state, hosts + fabric->leaf[links[at]], links[at]);
    } else if (state < hosts + leaves) {
        leave_near_leaf(search, state);
    } else {
        Lists ports = fabric->leaf_ports[!search->near];
        const int32_t *links = links_of(ports, state - hosts - leaves);
        for (int at = count_of(ports, state - hosts - leaves); at--;)
            cross(search, state, inner_end(search, links[at]), links[at]);
    }
}

/* The first host of the tree that the node may hang from, or -1. */
static int run(Search *search) {
    const Tree *tree = search->tree;
    Lane *lane = tree->lane;
    int start = tree->host[search->node];
    Span height = tree->notes[search->node].height;
    lane->reached[start] = (Reached){0, ++lane->search, {0, 0}, -1, -1};
    for (leave(search, start); search->queued; lane->work++) {
        Queued next = pop(search);
        int state = (int)next.state;
        const Reached *reached = &lane->reached[state];
        if (next.cost > reached->cost)
            continue;
        if (state < search->fabric->hosts) {
            int node = node_of(tree, state);
            Span depth = node < 0 ? (Span){1, 0} : depth_of(tree, node, search->node);
            bool is_loose = node >= 0 && tree->parent[node] == LOOSE;
            if (is_loose ? !tree->passes_on[node] : node < 0 && !lane->rules->may_guest[state])
                continue;
            if (is_loose)
                depth = (Span){1, 0};
            if (depth.hops == UNREACHED)
                continue;
            float spare_s = spare_flight_s(tree, depth, reached->span.hops, height);
            if (search->breadth == NEARBY && spare_s < reached->span.flight_s)
                continue;
            if (node >= 0 && !is_loose) {
                if (tree->passes_on[node] || !depth.hops)
                    return state;
                continue;
            }
        }
        leave(search, state);
    }
    return -1;
}

/* Write the leg by which the search came to a host, and return the host at its outer end. */
static int trace(const Search *search, int host, int32_t *route) {
    const Reached *reached = search->tree->lane->reached, *entry = &reached[host];
    int hosts = (int)search->fabric->hosts, outer = entry->before, length = 1;
    route[0] = entry->by;
    if (outer >= hosts) {
        const Reached *path = &reached[outer], *exit = &reached[path->before];
        int far = outer - hosts - (int)search->fabric->leaves;
        length = 2 + path_between(search, path->before - hosts, far, path->by, route + 1);
        route[0] = search->near ? entry->by : exit->by;
        route[length - 1] = search->near ? exit->by : entry->by;
        outer = exit->before;
    }
    for (int at = length; at < search->tree->width; at++)
        route[at] = NO_LINK;
    return outer;
}

/* Attach and book a loose node, if that costs under `limit`. Loose members and guests may relay.
 * If only seats are lacking, it notes how many in the strand. */
bool detour(const Tree *tree, int node, int aim, double limit, Breadth breadth) {
    Lane *lane = tree->lane;
    double toll = limit < INFINITY ? RELAY_TOLL * limit / (1 + tree->strand->most_hops / 4) : 0;
    Search search = {tree, lane->fabric, node, aim, !tree->strand->is_summed, breadth, limit, toll,
                     0,    0};
    int inner = run(&search), legs = 0, guests = 0, stride = 1 + tree->width;
    lane->work += search.paths;
    if (inner < 0)
        return false;
    double cost = 0;
    for (int host = inner; host != tree->host[node]; legs++) {
        int32_t *leg = lane->legs + legs * stride;
        host = leg[0] = trace(&search, host, leg + 1);
        guests += node_of(tree, host) < 0;
        cost += cost_of(tree, leg + 1, 1); /* two legs may share a link */
        book(tree, leg + 1, 1);
    }
    int lacking = guests - empty_seats(tree);
    if (lacking > 0 || (limit < INFINITY && cost >= limit)) {
        tree->strand->lacking = lacking > 0 ? lacking : tree->strand->lacking;
        while (legs--)
            book(tree, lane->legs + legs * stride + 1, -1);
        return false;
    }
    int parent = node_of(tree, inner);
    for (const int32_t *leg = lane->legs; leg < lane->legs + legs * stride; leg += stride) {
        int child = node_of(tree, leg[0]) < 0 ? seat_guest(tree, leg[0]) : node_of(tree, leg[0]);
        attach(tree, child, parent, leg + 1);
        parent = child;
    }
    return true;
}
