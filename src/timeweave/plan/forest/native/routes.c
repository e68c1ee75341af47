/* Routes between two hosts. They are walked in the forwarding tables, and never listed. */
#include "forest.h"

enum { CLASS_TRIES = 3 };
#define LINK_TOLL 0.1 /* of a first route's cost, since links that are idle now may fill later */

/* Write one class's links from a switch to a leaf, and add their prices to `price`. Returns their
 * number, or -1 if the class does not lead there or the price reaches `most`. */
int follow(const Tree *tree, int first_switch, int last_leaf, int class, double *price, double most,
           int32_t *into) {
    const Fabric *fabric = tree->lane->fabric;
    int length = 0;
    for (int at = first_switch; at != fabric->leaf_switch[last_leaf]; length++) {
        int next = next_link(fabric, last_leaf, class, at);
        if (next == NO_LINK || length == tree->width - 2)
            return -1;
        const Link *link = &tree->lane->links[into[length] = next];
        if ((*price += link->price) >= most)
            return -1;
        at = link->next_switch;
    }
    return length;
}

static int hops_between(const Fabric *fabric, int up, int down) {
    return fabric->hops[fabric->leaf[down] * fabric->leaves + fabric->leaf[up]];
}

/* Write the whole route, unless a byte's price on it reaches `most`. */
static bool lay(const Tree *tree, const int ends[2], int class, double most, int32_t *row) {
    const Link *links = tree->lane->links;
    double price = links[ends[UP]].price + links[ends[DOWN]].price;
    if (price >= most)
        return false;
    int last = tree->lane->fabric->leaf[ends[DOWN]];
    int length = follow(tree, links[ends[UP]].next_switch, last, class, &price, most, row + 1);
    if (length < 0)
        return false;
    row[0] = ends[UP], row[length + 1] = ends[DOWN];
    for (int at = length + 2; at < tree->width; at++)
        row[at] = NO_LINK;
    return true;
}

static int cheapest_port(const Link *links, const int32_t *ports, int count, int best) {
    for (int at = 0; at < count; at++)
        best = links[ports[at]].price < links[best].price ? ports[at] : best;
    return best;
}

/* The other end's cheapest port, and unless `anywhere` one of the nearest. False if none leads. */
static bool match_port(Lane *lane, const int hosts[2], int side, bool anywhere, int ends[2]) {
    const Fabric *fabric = lane->fabric;
    const int32_t *ports = links_of(fabric->ports[side], hosts[side]);
    int count = count_of(fabric->ports[side], hosts[side]), other = ends[!side];
    double least = INFINITY;
    for (int at = 0; at < count; at++) {
        int hops = side == UP ? hops_between(fabric, ports[at], other)
                              : hops_between(fabric, other, ports[at]);
        double far = anywhere ? 1 : (double)((int64_t)1 << 8 * (hops < 7 ? hops : 7));
        if (hops != NO_PATH && lane->links[ports[at]].price * far < least)
            least = lane->links[ports[at]].price * far, ends[side] = ports[at];
    }
    return least < INFINITY;
}

/* One end's port is drawn, or is its cheapest. The other end matches it. */
static bool draw_ports(Lane *lane, const int hosts[2], int ends[2]) {
    const Lists *lists = lane->fabric->ports;
    if (!count_of(lists[UP], hosts[UP]) || !count_of(lists[DOWN], hosts[DOWN]))
        return false;
    int mode = draw(lane, 16), side = mode & 1, count = count_of(lists[side], hosts[side]);
    const int32_t *ports = links_of(lists[side], hosts[side]);
    ends[side] = ports[draw(lane, count)];
    if (mode >= 10)
        ends[side] = cheapest_port(lane->links, ports, count, ends[side]);
    return match_port(lane, hosts, !side, mode < 3, ends);
}

/* A search for the cheapest of some routes. */
typedef struct {
    const Tree *tree;
    int hosts[2];
    Hop hop;
    double haste; /* a route's cost grows by e for each 1 / haste seconds of its latency */
    double least;
    int32_t *best;
} Bidding;

static Bidding bidding_for(const Tree *tree, Hop hop, double haste, double least, int32_t *into) {
    bool inward = tree->strand->is_summed;
    int source = inward ? hop.outer : hop.inner, target = inward ? hop.inner : hop.outer;
    return (Bidding){tree, {source, target}, hop, haste, least, into};
}

static void bid(Bidding *bidding, const int32_t *row) {
    double cost = cost_of(bidding->tree, row, 1);
    if (!(cost < bidding->least))
        return;
    float latency_s = latency_of(bidding->tree, row);
    int length = length_of(bidding->tree, row);
    if (bidding->haste)
        cost *= exponential(bidding->haste * latency_s + LINK_TOLL * length);
    if (bidding->hop.usual_links && length > bidding->hop.usual_links)
        cost *= bidding->tree->lane->rules->longer_toll;
    if (cost < bidding->least && latency_s <= bidding->hop.most_latency_s) {
        bidding->least = cost;
        copy_route(bidding->tree, row, bidding->best);
    }
}

static void bid_class(Bidding *bidding, const int ends[2], int class) {
    const Tree *tree = bidding->tree;
    if (lay(tree, ends, class, bidding->least / tree->strand->bytes, row_of(tree, 0)))
        bid(bidding, row_of(tree, 0));
}

static void bid_some_classes(Bidding *bidding, const int ends[2]) {
    Lane *lane = bidding->tree->lane;
    int last = lane->fabric->leaf[ends[DOWN]];
    for (int tries = lane->fabric->leaf[ends[UP]] == last ? 1 : CLASS_TRIES; tries--;)
        bid_class(bidding, ends, draw(lane, lane->fabric->classes[last]));
}

static void bid_cables(Bidding *bidding) {
    const Tree *tree = bidding->tree;
    const Fabric *fabric = tree->lane->fabric;
    const int32_t *cables = links_of(fabric->cables[UP], bidding->hosts[UP]);
    int32_t *row = row_of(tree, 0);
    for (int left = count_of(fabric->cables[UP], bidding->hosts[UP]); left--;)
        if (fabric->head[cables[left]] == bidding->hosts[DOWN]) {
            for (int at = 0; at < tree->width; at++)
                row[at] = at ? NO_LINK : cables[left];
            bid(bidding, row);
        }
}

static void bid_everything(Bidding *bidding) {
    const Fabric *fabric = bidding->tree->lane->fabric;
    const int *hosts = bidding->hosts;
    for (int up = count_of(fabric->ports[UP], hosts[UP]); up--;)
        for (int down = count_of(fabric->ports[DOWN], hosts[DOWN]); down--;) {
            int ends[2] = {links_of(fabric->ports[UP], hosts[UP])[up],
                           links_of(fabric->ports[DOWN], hosts[DOWN])[down]};
            if (hops_between(fabric, ends[UP], ends[DOWN]) != NO_PATH)
                for (int class = fabric->classes[fabric->leaf[ends[DOWN]]]; class--;)
                    bid_class(bidding, ends, class);
        }
}

/* Try a few routes. Write the best if it costs under `least`, and return the lower of the two. */
double offer(const Tree *tree, Hop hop, double least, int32_t *into) {
    Bidding bidding = bidding_for(tree, hop, 0, least, into);
    int ends[2];
    bid_cables(&bidding);
    if (draw_ports(tree->lane, bidding.hosts, ends))
        bid_some_classes(&bidding, ends);
    return bidding.least;
}

/* A cheap and quick route for a hop that has none. False only if the fabric offers none at all. */
bool first_route(const Tree *tree, Hop hop, int32_t *into) {
    Lane *lane = tree->lane;
    const Rules *rules = lane->rules;
    Bidding bidding = bidding_for(tree, hop, rules->sharpness * rules->per_second, INFINITY, into);
    const int *hosts = bidding.hosts;
    int ends[2], ports = count_of(lane->fabric->ports[UP], hosts[UP]);
    bid_cables(&bidding);
    if (tree->strand->port >= 0 && ports) {
        ends[UP] = links_of(lane->fabric->ports[UP], hosts[UP])[tree->strand->port % ports];
        if (match_port(lane, hosts, DOWN, false, ends))
            for (int64_t turn = 0; turn < rules->planting_offers; turn++)
                bid_some_classes(&bidding, ends);
        if (bidding.least < INFINITY)
            return true;
    }
    for (int64_t turn = 0; turn < rules->planting_offers; turn++)
        if (draw_ports(lane, hosts, ends))
            bid_some_classes(&bidding, ends);
    for (int turn = 0; turn < 8 && bidding.least == INFINITY; turn++)
        if (draw_ports(lane, hosts, ends))
            bid_some_classes(&bidding, ends);
    if (bidding.least == INFINITY)
        bid_everything(&bidding);
    return bidding.least < INFINITY;
}

static void count_hops(const Fabric *fabric, int64_t last, const bool *works, bool has_detours,
                       int *longest) {
    for (int64_t first = 0; first < fabric->leaves; first++) {
        int least = NO_PATH;
        for (int class = 0; class < fabric->classes[last]; class++) {
            int at = fabric->leaf_switch[first], length = 0;
            for (int next; (next = next_link(fabric, last, class, at)) != NO_LINK && works[next];
                 length++)
                at = fabric->head[next] - (int)fabric->hosts;
            if (at != fabric->leaf_switch[last])
                continue;
            *longest = length > *longest ? length : *longest;
            least = length < least ? length : least < NO_PATH ? least : NO_PATH - 1;
            if (!has_detours)
                break;
        }
        fabric->hops[last * fabric->leaves + first] = (uint8_t)least;
    }
}

/* Fill in the hops to these leaves over the links that work, and return those of the longest path.
 * Only a small fabric has classes that take a longer way than the first. */
API int64_t forest_count_hops(const Fabric *fabric, const int64_t *leaves, int64_t count,
                              const bool *works, int64_t has_detours) {
    int longest = 0;
    while (count--)
        count_hops(fabric, leaves[count], works, has_detours, &longest);
    return longest;
}
