/* One pass of the search: each hop on a hot link tries other routes, parents and relays. */
#include "forest.h"

/* What a move must gain: any; one that deepens a tree; one that adds a guest; a steady strand's. */
#define LEAST_GAIN 1.001
#define DEEPER_GAIN 1.01
#define GUEST_GAIN 1.03
#define STEADY_GAIN 1.25
#define SEAT_GAIN 1.5 /* a guest that finds no seat; few seats make each guest serve many nodes */

/* The hosts of which the one with the cheapest port is tried as a parent, and as a guest. */
enum { PARENT_DRAWS = 6, GUEST_DRAWS = 4 };
/* A guest's own hop may cost so many times what its first child gains. It then looks for more
 * children, until so many have gained nothing. */
enum { PARTY_HOPE = 6, PARTY_MISSES = 4 };

/* A node whose hop is off the links. A guest that served only this node may have left with it. */
typedef struct {
    int node, top; /* the top is that guest, or else the node */
    int above;     /* the top's parent */
    Span depth;    /* of that parent */
    double saved;
} Cutting;

static double gain_wanted(const Tree *tree) {
    return tree->strand->is_steady && !tree->lane->rules->is_levelling ? STEADY_GAIN : 1;
}

static bool may_lose_child(const Tree *tree, int node) {
    return !is_guest(tree, node) || tree->notes[node].children > 1;
}

static Cutting cut(const Tree *tree, int node) {
    int parent = tree->parent[node];
    double saved = lift(tree, route_of(tree, node));
    int top = !may_lose_child(tree, parent) && draw(tree->lane, 4) ? parent : node;
    if (top != node)
        saved += lift(tree, route_of(tree, top));
    int above = tree->parent[top];
    return (Cutting){node, top, above, depth_of(tree, above, -1), saved / gain_wanted(tree)};
}

static void put_back(const Tree *tree, const Cutting *cutting) {
    book(tree, route_of(tree, cutting->node), 1);
    if (cutting->top != cutting->node)
        book(tree, route_of(tree, cutting->top), 1);
}

/* Send away a guest that has no children left, and so on upwards. */
static void dismiss_idle(const Tree *tree, int node) {
    while (is_guest(tree, node) && !tree->notes[node].children) {
        int parent = tree->parent[node];
        book(tree, route_of(tree, node), -1);
        detach(tree, node);
        node = parent;
    }
}

static double port_price(const Lane *lane, int host, int side) {
    Lists ports = lane->fabric->ports[side];
    double least = INFINITY;
    for (int at = count_of(ports, host); at--;) {
        double price = lane->links[links_of(ports, host)[at]].price;
        least = price < least ? price : least;
    }
    return least;
}

/* Of some guests and neighbours that could take the node, the one with the cheapest port. */
static int draw_cheap_parent(const Tree *tree, const Cutting *cutting) {
    Lane *lane = tree->lane;
    int members = tree->strand->members, seats = tree->strand->nodes - members;
    int node = cutting->node, best = cutting->above;
    double least = INFINITY;
    for (int turn = 0; turn < PARENT_DRAWS; turn++) {
        int other = seats && turn & 1      ? members + draw(lane, seats)
                    : is_guest(tree, node) ? draw(lane, members)
                                           : draw_near(lane, node, members);
        if (other == cutting->above || tree->parent[other] == LOOSE)
            continue;
        double price = port_price(lane, tree->host[other], tree->strand->is_summed ? DOWN : UP);
        if (price < least && spare_flight_s(tree, depth_of(tree, other, cutting->top), 1,
                                            tree->notes[node].height) >= 0)
            least = price, best = other;
    }
    return best;
}

static int draw_parent(const Tree *tree, const Cutting *cutting, int turn) {
    Lane *lane = tree->lane;
    int members = tree->strand->members, node = cutting->node, above = cutting->above;
    switch (turn) {
    case 2:
        return tree->parent[above];
    case 3:
    case 4:
        return draw_cheap_parent(tree, cutting);
    case 5:
        return draw(lane, tree->strand->nodes);
    case 6:
        node = !is_guest(tree, above) && draw(lane, 2) ? above : node;
        return draw_near(lane, is_guest(tree, node) ? draw(lane, members) : node, members);
    default:
        return above;
    }
}

/* Another route to the same parent, or to another one. */
static bool regraft(const Tree *tree, const Cutting *cutting) {
    int node = cutting->node, old = tree->parent[node], best = -1;
    bool drops_guest = cutting->top != node;
    const Rules *rules = tree->lane->rules;
    bool has_choice = tree->strand->members > 2 && tree->strand->most_hops > 1;
    float near_s = tree->notes[node].latency_s < rules->far_s ? (float)rules->far_s : INFINITY;
    bool is_tolled = rules->is_levelling || tree->strand->is_steady;
    int links = is_tolled ? length_of(tree, route_of(tree, node)) : 0;
    Span height = tree->notes[node].height;
    /* A guest goes only once all its children have, so each is credited with a part of its hop. */
    double owed = is_guest(tree, old) && !drops_guest
                      ? -cost_of(tree, route_of(tree, old), -1) / tree->notes[old].children
                      : 0;
    double least = cutting->saved * (drops_guest ? GUEST_GAIN : 1 / LEAST_GAIN);
    int turns = rules->is_levelling ? 2 : has_choice ? 7 : 3;
    for (int turn = turns > 3; turn < turns; turn++) {
        int other = draw_parent(tree, cutting, turn);
        Span depth = other == cutting->above ? cutting->depth : depth_of(tree, other, cutting->top);
        if (depth.hops == UNREACHED)
            continue;
        for (; depth.hops && spare_flight_s(tree, depth, 1, height) < 0; depth.hops--) {
            depth.flight_s -= tree->notes[other].latency_s;
            other = tree->parent[other];
        }
        if (depth.hops && !tree->passes_on[other])
            continue;
        double gain = depth.hops > cutting->depth.hops ? DEEPER_GAIN : 1;
        double credit = owed && depth_of(tree, other, old).hops != UNREACHED ? owed : 0;
        double limit = (least + credit) / gain;
        float spare_s = spare_flight_s(tree, depth, 1, height);
        Hop hop = {tree->host[other], tree->host[node], spare_s < near_s ? spare_s : near_s, links};
        double cost = offer(tree, hop, limit, row_of(tree, 1));
        if (cost < limit)
            least = cost * gain - credit, best = other;
    }
    if (best < 0)
        return false;
    book(tree, row_of(tree, 1), 1);
    attach(tree, node, best, row_of(tree, 1));
    if (drops_guest)
        detach(tree, old);
    dismiss_idle(tree, cutting->above);
    return true;
}

static double offer_twice(const Tree *tree, Hop hop, double least, int32_t *into) {
    return offer(tree, hop, offer(tree, hop, least, into), into);
}

/* Route and book some hops into the rows from 1 on, if together they cost under `left`. The later
 * hops hang from the first, whose latency is taken from theirs. */
static bool route_all(const Tree *tree, Hop *hops, int count, double left) {
    for (int done = 0; done < count; done++) {
        int32_t *row = row_of(tree, 1 + done);
        if (done)
            hops[done].most_latency_s -= latency_of(tree, row_of(tree, 1));
        double cost = offer_twice(tree, hops[done], left, row);
        if (cost >= left) {
            while (done)
                book(tree, row_of(tree, done--), -1);
            return false;
        }
        book(tree, row, 1);
        left -= cost;
    }
    return true;
}

/* Of some hosts near either end of the hop, or anywhere, the one with the cheapest ports. */
static int draw_guest(const Tree *tree, const Cutting *cutting) {
    Lane *lane = tree->lane;
    const Rules *rules = lane->rules;
    int best = -1, count = (int)rules->guest_count;
    double least = INFINITY;
    for (int turn = 0; turn < GUEST_DRAWS; turn++) {
        int mode = draw(lane, 4);
        int centre = rules->place[tree->host[mode & 1 ? cutting->node : cutting->above]];
        int host = rules->order[mode < 2 ? draw_near(lane, centre, count) : draw(lane, count)];
        double price = port_price(lane, host, UP) + port_price(lane, host, DOWN);
        if (best < 0 || price < least)
            least = price, best = host;
    }
    return best;
}

/* A guest that is not yet seated, and the nodes that it would serve. Their routes are booked, and
 * are in the rows from 2 on. Row 1 has the guest's own. */
typedef struct {
    int guest, count, nodes[ROWS - 2];
    double gain;
} Party;

static bool may_join(const Tree *tree, const Cutting *cutting, const Party *party, int node) {
    for (int at = 0; at < party->count; at++)
        if (party->nodes[at] == node)
            return false;
    return node != cutting->top && has_hop(tree, node) &&
           depth_of(tree, cutting->above, node).hops != UNREACHED;
}

/* Add a node whose hop is off the links, if one from the guest costs under what that `saved`. */
static bool join(const Tree *tree, Span depth, Party *party, int node, double saved) {
    int32_t *row = row_of(tree, 2 + party->count);
    float spare_s = spare_flight_s(tree, depth, 1, tree->notes[node].height);
    Hop hop = {party->guest, tree->host[node], spare_s, 0};
    double cost = spare_s < 0 ? saved : offer_twice(tree, hop, saved, row);
    if (cost >= saved)
        return false;
    book(tree, row, 1);
    party->nodes[party->count++] = node, party->gain += saved - cost;
    return true;
}

/* The node's neighbours and siblings are the likeliest to gain too. */
static void gather_party(const Tree *tree, const Cutting *cutting, Span depth, Party *party) {
    int nodes = tree->strand->nodes;
    for (int misses = 0; misses < PARTY_MISSES && party->count < ROWS - 2;) {
        int other = draw_near(tree->lane, cutting->node, nodes);
        for (int tries = 8 * draw(tree->lane, 2); tries-- && tree->parent[other] != cutting->above;)
            other = draw(tree->lane, nodes);
        bool is_free = may_join(tree, cutting, party, other);
        if (!is_free || !join(tree, depth, party, other, lift(tree, route_of(tree, other)))) {
            misses++;
            if (is_free)
                book(tree, route_of(tree, other), 1);
        }
    }
}

static void seat_party(const Tree *tree, const Cutting *cutting, const Party *party) {
    if (cutting->top != cutting->node) {
        attach(tree, cutting->node, cutting->above, row_of(tree, 2)); /* to free the seat */
        detach(tree, cutting->top);
    }
    int seat = seat_guest(tree, party->guest), parents[ROWS];
    attach(tree, seat, cutting->above, row_of(tree, 1));
    for (int at = 0; at < party->count; at++) {
        parents[at] = tree->parent[party->nodes[at]];
        attach(tree, party->nodes[at], seat, row_of(tree, 2 + at));
    }
    for (int at = 0; at < party->count; at++)
        if (tree->parent[parents[at]] != LOOSE)
            dismiss_idle(tree, parents[at]);
}

/* A new guest passes the node's bytes on, and those of other nodes that gain by it. If only a
 * seat is lacking, that is noted in the strand. */
static bool invite(const Tree *tree, const Cutting *cutting) {
    const Rules *rules = tree->lane->rules;
    int node = cutting->node;
    float spare_s = spare_flight_s(tree, cutting->depth, 2, tree->notes[node].height);
    if (spare_s < 0 || !rules->guest_count)
        return false;
    bool has_seat = cutting->top != node || empty_seats(tree);
    if (!has_seat && (!rules->may_detour || tree->strand->lacking))
        return false;
    int guest = draw_guest(tree, cutting);
    Party party = {.guest = guest};
    Span depth = {cutting->depth.hops + 1, cutting->depth.flight_s};
    if (node_of(tree, guest) >= 0 || !join(tree, depth, &party, node, cutting->saved))
        return false;
    bool may_serve_more = tree->strand->members > 2;
    double toll = cutting->saved * (1 - 1 / (has_seat ? GUEST_GAIN : SEAT_GAIN));
    double most = party.gain * (may_serve_more ? PARTY_HOPE : 1) - toll;
    Hop hop = {tree->host[cutting->above], guest, spare_s - latency_of(tree, row_of(tree, 2)), 0};
    double cost = offer_twice(tree, hop, most, row_of(tree, 1));
    if (cost < most) {
        book(tree, row_of(tree, 1), 1);
        depth.flight_s += latency_of(tree, row_of(tree, 1));
        if (may_serve_more)
            gather_party(tree, cutting, depth, &party);
        if (cost + toll < party.gain && has_seat) {
            seat_party(tree, cutting, &party);
            return true;
        }
        if (cost + toll < party.gain)
            tree->strand->lacking = 1;
        book(tree, row_of(tree, 1), -1);
    }
    while (party.count--) {
        book(tree, row_of(tree, 2 + party.count), -1);
        if (party.count)
            book(tree, route_of(tree, party.nodes[party.count]), 1);
    }
    return false;
}

static int draw_child(const Tree *tree, int node) {
    int nodes = tree->strand->nodes, child = draw(tree->lane, nodes);
    while (tree->parent[child] != node)
        child = child + 1 < nodes ? child + 1 : 0;
    return child;
}

/* The height of a node, were it not for one of its children. */
static Span height_without(const Tree *tree, int node, int child) {
    Span height = {0, 0};
    for (int other = 0; tree->notes[node].children > 1 && other < tree->strand->nodes; other++)
        if (tree->parent[other] == node && other != child) {
            const Note *note = &tree->notes[other];
            float flight_s = note->height.flight_s + note->latency_s;
            height.hops = note->height.hops < height.hops ? height.hops : note->height.hops + 1;
            height.flight_s = flight_s > height.flight_s ? flight_s : height.flight_s;
        }
    return height;
}

/* The node changes places with its parent, or with one of its children. */
static bool swap(const Tree *tree, int node) {
    int lower = tree->notes[node].children && draw(tree->lane, 2) ? draw_child(tree, node) : node;
    int upper = tree->parent[lower], top = tree->parent[upper];
    if (top == upper || !tree->passes_on[lower] || !may_lose_child(tree, upper))
        return false;
    Span depth = depth_of(tree, top, -1), rest = height_without(tree, upper, lower);
    Span kept = tree->notes[lower].height;
    Hop hops[2] = {
        {tree->host[top], tree->host[lower], spare_flight_s(tree, depth, 1, kept), 0},
        {tree->host[lower], tree->host[upper], spare_flight_s(tree, depth, 2, rest), 0},
    };
    if (hops[1].most_latency_s < 0)
        return false;
    double saved = lift(tree, route_of(tree, lower));
    saved += lift(tree, route_of(tree, upper));
    if (!route_all(tree, hops, 2, saved / DEEPER_GAIN / gain_wanted(tree))) {
        book(tree, route_of(tree, lower), 1);
        book(tree, route_of(tree, upper), 1);
        return false;
    }
    tree->notes[upper].height = rest;
    attach(tree, lower, top, row_of(tree, 1));
    attach(tree, upper, lower, row_of(tree, 2));
    return true;
}

enum { LONGEST_CHAIN = 128 };

/* The whole chain of guests that holds the node's hop is replaced by the cheapest way. */
static bool reroute(const Tree *tree, int node) {
    while (!may_lose_child(tree, node))
        node = draw_child(tree, node);
    int chain[LONGEST_CHAIN + 1] = {node}, length = 0;
    double saved = 0;
    do {
        saved += lift(tree, route_of(tree, chain[length]));
        chain[length + 1] = tree->parent[chain[length]];
    } while (!may_lose_child(tree, chain[++length]) && length < LONGEST_CHAIN);
    for (int at = 0; at < length; at++)
        detach(tree, chain[at]);
    note_host(tree, node);
    int above = chain[length];
    if (detour(tree, node, tree->host[above], saved / LEAST_GAIN / gain_wanted(tree), NEARBY)) {
        dismiss_idle(tree, above);
        return true;
    }
    while (length--) {
        note_host(tree, chain[length]);
        attach(tree, chain[length], chain[length + 1], route_of(tree, chain[length]));
        book(tree, route_of(tree, chain[length]), 1);
    }
    return false;
}

static void visit(const Tree *tree, int node) {
    Lane *lane = tree->lane;
    Cutting cutting = cut(tree, node);
    bool keeps_tree = lane->rules->is_levelling;
    if (regraft(tree, &cutting) || (!keeps_tree && invite(tree, &cutting)))
        return;
    put_back(tree, &cutting);
    if (keeps_tree)
        return;
    if (tree->strand->members > 2 && draw(lane, 2) && swap(tree, node))
        return;
    if (by_chance(lane, lane->rules->detour_chance))
        reroute(tree, node);
}

static double heat_of(const Tree *tree, int node) {
    double heat = 0;
    EACH_LINK(at, tree, route_of(tree, node))
        heat = tree->lane->links[*at].price > heat ? tree->lane->links[*at].price : heat;
    return heat;
}

/* The next node from this one on that is drawn for a visit, or the number of nodes. */
int first_hot(const Tree *tree, int node) {
    const Rules *rules = tree->lane->rules;
    for (; node < tree->strand->nodes; node++) {
        if (!has_hop(tree, node))
            continue;
        double heat = heat_of(tree, node);
        if (is_guest(tree, tree->parent[node])) { /* a guest goes only once its children have */
            double guests = heat_of(tree, tree->parent[node]);
            heat = guests > heat ? guests : heat;
        }
        if (heat >= rules->hot && by_chance(tree->lane, rules->chance * heat))
            break;
    }
    return node;
}

/* Visit this node, which `first_hot` gave, and the later ones that it draws. */
void improve(const Tree *tree, int node) {
    take_notes(tree);
    for (; node < tree->strand->nodes; node = first_hot(tree, node + 1)) {
        tree->lane->work += VISIT_WORK;
        visit(tree, node);
    }
}
