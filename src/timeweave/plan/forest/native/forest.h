/* What the search's inner loops share. binding.py has the same structures, field for field.
 *
 * A strand is a range of one stream's bytes, with a tree of its own. The tree's nodes are the
 * call's hosts, which come first, and some seats for guests. A node's hop is the route between it
 * and its parent. An all-to-all's pair is a tree of two hosts.
 *
 * A byte's price on a link is exp(sharpness x (fill - top)). A move is kept only if it lowers what
 * all bytes pay together.
 */
#pragma once
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#define API __attribute__((visibility("default")))

enum { NO_LINK = -1, LOOSE = -1, UNREACHED = 1 << 20, ROWS = 14 };
enum { UP, DOWN }; /* a host's ports: towards leaves, and from them */
enum { NO_PATH = UINT8_MAX, NO_CHOICE = UINT16_MAX };

typedef struct {
    const int32_t *starts, *links; /* of each host, or of each leaf */
} Lists;

/* A leaf is a switch with hosts. Switches are numbered from 0, and leaves have numbers too. */
typedef struct {
    int64_t hosts, switches, leaves, links;
    int64_t width;        /* the links of the longest route */
    Lists ports[2];       /* a host's links up to leaves, and down from them */
    Lists cables[2];      /* its links to other hosts, and from them */
    Lists leaf_ports[2];  /* the same ports, by leaf */
    const int32_t *tail, *head; /* by link, as the topology numbers nodes */
    const int32_t *leaf;        /* by port */
    const int32_t *leaf_switch, *classes; /* by leaf */
    Lists trunks;                         /* a switch's links to other switches */
    const uint16_t *const *choices; /* [last leaf][switch, class]: one of the switch's trunks, or NO_CHOICE */
    uint8_t *hops;                        /* [last leaf, first leaf], or NO_PATH */
} Fabric;

typedef struct {
    int64_t first; /* of its nodes */
    double bytes;  /* of all the twins that take it */
    int32_t nodes, members, root, call, stream, first_grain, grains;
    int32_t port;    /* if not negative, it is planted on its sender's port of this number */
    int32_t lacking; /* seats that it found too few by, or STRANDED */
    int32_t most_hops;
    int32_t layer; /* of its kind, or 0 */
    int16_t is_summed, is_steady; /* a steady strand moves only for a large gain */
} Strand;

enum { STRANDED = -1 };
enum { VISIT_WORK = 32 }; /* work is counted in units of about 30 ns */

typedef struct {
    Strand *strands;
    int32_t *host, *parent; /* by node. A root is its own parent, and an empty seat is LOOSE */
    uint8_t *passes_on;
    int32_t *routes; /* [node, width]; NO_LINK follows a route's last link */
} Forest;

/* The first layer of links carries all strands. Each further one has the same links for one kind of
 * call alone, and is full when that kind takes as long as it may. */
typedef struct {
    double price; /* infinite if the link may not be used */
    double load;  /* whole bytes, so that sums are exact in any order */
    float per_byte, latency_s;
    int32_t next_switch;
    int16_t is_logged, is_of_kind;
} Link;

typedef struct {
    int64_t link;
    double bytes;
} Change;

typedef struct {
    double sharpness, top;
    double hot, chance;   /* a hop is visited by this chance times its dearest price, if hot */
    double detour_chance; /* of a visit that found no other move */
    double most_flight_s; /* from a root to any of its nodes */
    double per_second;    /* the fill that a second is worth */
    double far_s;         /* a hop with less latency does not move to a route with more */
    double longer_toll;   /* on the cost of a route that is longer than a steady strand's own */
    int64_t planting_offers, may_detour;
    int64_t is_levelling; /* only routes change. All strands pay that toll, and none is steady */
    int64_t guest_count;
    const uint8_t *may_guest, *is_slow; /* by host */
    const int32_t *order, *place; /* the possible guests with neighbours together, and by host */
    int64_t tier_count;
    const int32_t *tiers; /* [tier, host]: the domains that have envoys, the widest first */
} Rules;

/* The longest way through part of a tree, by each measure. */
typedef struct {
    int32_t hops;
    float flight_s;
} Span;

typedef struct {
    Span height; /* never too low */
    float latency_s;
    int32_t children;
} Note;

typedef struct {
    int64_t visit; /* the last that had this host in its tree */
    int64_t node;
} Seen;

/* How a detour's search reached a host or a leaf. */
typedef struct {
    double cost;
    int64_t search;
    Span span;
    int32_t before, by; /* the state, and the link or the class */
} Reached;

typedef struct {
    double cost;
    int64_t state;
} Queued;

/* One share of a pass's work, with its own copy of every link. */
typedef struct {
    const Fabric *fabric;
    const Forest *forest;
    const Rules *rules;
    Link *links; /* [layer, link] */
    Change *log; /* the links that it has changed since its last proposal, with their loads then */
    int64_t logged;
    uint64_t random;
    int64_t visit, search, work;
    int32_t *rows; /* [ROWS, width]: routes that are being tried */
    Note *notes;   /* by node of the tree in hand */
    Seen *seen;    /* by host */
    Reached *reached;
    Queued *queue;
    int64_t queue_size;
    int32_t *legs; /* [host, 1 + width]: a detour's relays, and their routes */
    int32_t *saved; /* the trees of its proposals, as they were before */
    int64_t saved_size, news_size;
} Lane;

/* The strand in hand. */
typedef struct {
    Lane *lane;
    Strand *strand;
    int32_t *host, *parent, *routes;
    uint8_t *passes_on;
    Note *notes;
    int width;
} Tree;

/* A hop that needs a route. */
typedef struct {
    int inner, outer; /* hosts */
    float most_latency_s;
    int usual_links; /* unless 0, a longer route pays a toll */
} Hop;

static inline int count_of(Lists lists, int at) { return lists.starts[at + 1] - lists.starts[at]; }

static inline const int32_t *links_of(Lists lists, int at) {
    return lists.links + lists.starts[at];
}

/* The link on which a switch forwards a class towards a leaf, or NO_LINK. */
static inline int next_link(const Fabric *fabric, int64_t last_leaf, int class, int at) {
    int choice = fabric->choices[last_leaf][at * fabric->classes[last_leaf] + class];
    return choice == NO_CHOICE ? NO_LINK : links_of(fabric->trunks, at)[choice];
}

static inline int draw(Lane *lane, int count) {
    lane->random = lane->random * 6364136223846793005u + 1;
    return (int)((lane->random >> 33) * (uint64_t)count >> 31);
}

static inline bool by_chance(Lane *lane, double chance) {
    return draw(lane, 1 << 20) < chance * (1 << 20);
}

/* Each doubling of the distance from `at` is as likely. */
static inline int draw_near(Lane *lane, int at, int count) {
    int bits = 32 - __builtin_clz((unsigned)(count - 1) | 1);
    int step = (1 + draw(lane, 1 << draw(lane, bits + 1))) % count;
    return (at + (draw(lane, 2) ? step : count - step)) % count;
}

/* To six digits, and always finite. The C library's last bit differs between processors. */
static inline double exponential(double x) {
    x = x > 200 ? 200 : x < -400 ? -400 : x;
    int64_t doublings = (int64_t)(x * M_LOG2E + 1023.5);
    double rest = x - (double)(doublings - 1023) * M_LN2, power;
    doublings <<= 52;
    memcpy(&power, &doublings, sizeof power);
    double high = 1. / 6 + rest * (1. / 24 + rest * (1. / 120 + rest * (1. / 720)));
    return power * (1 + rest * (1 + rest * (0.5 + rest * high)));
}

static inline void set_load(const Rules *rules, Link *link, double load) {
    link->load = load;
    double top = link->is_of_kind ? 1 : rules->top;
    link->price = exponential(rules->sharpness * (load * link->per_byte - top));
}

/* What these further bytes would pay on a link. */
static inline double link_cost(const Rules *rules, const Link *link, double bytes) {
    double rise = rules->sharpness * bytes * link->per_byte;
    if (rise < 0.3 && rise > -0.3)
        return link->price * bytes * (1 + rise * (0.5 + rise * (1. / 6)));
    return link->price * bytes * (exponential(rise) - 1) / rise;
}

#define EACH_LINK(at, tree, route)                                                                 \
    for (const int32_t *at = (route), *at##_end = at + (tree)->width;                              \
         at < at##_end && *at != NO_LINK; at++)

/* `offset` is that of the first layer, and then that of the strand's kind if it has one. */
#define EACH_LAYER(offset, tree)                                                                   \
    for (int64_t offset = 0, last = (tree)->strand->layer * (tree)->lane->fabric->links;           \
         offset <= last; offset += last ? last : 1)

static inline int32_t *route_of(const Tree *tree, int node) {
    return tree->routes + node * tree->width;
}

static inline int32_t *row_of(const Tree *tree, int row) {
    return tree->lane->rows + row * tree->width;
}

static inline void copy_route(const Tree *tree, const int32_t *route, int32_t *into) {
    for (int at = 0; at < tree->width; at++)
        into[at] = route[at];
}

static inline int length_of(const Tree *tree, const int32_t *route) {
    int length = 0;
    EACH_LINK(at, tree, route) length++;
    return length;
}

static inline bool has_hop(const Tree *tree, int node) {
    return tree->parent[node] != LOOSE && tree->parent[node] != node;
}

static inline bool is_guest(const Tree *tree, int node) { return node >= tree->strand->members; }

static inline Tree tree_of(Lane *lane, int64_t number) {
    const Forest *forest = lane->forest;
    Strand *strand = &forest->strands[number];
    int width = (int)lane->fabric->width;
    int64_t first = strand->first;
    return (Tree){lane, strand, forest->host + first, forest->parent + first,
                  forest->routes + first * width, forest->passes_on + first, lane->notes, width};
}

/* links.c */
void book(const Tree *tree, const int32_t *route, double sign);
double cost_of(const Tree *tree, const int32_t *route, double sign);
double lift(const Tree *tree, const int32_t *route);
float latency_of(const Tree *tree, const int32_t *route);

/* routes.c */
int follow(const Tree *tree, int first_switch, int last_leaf, int class, double *price, double most,
           int32_t *into);
double offer(const Tree *tree, Hop hop, double least, int32_t *into);
bool first_route(const Tree *tree, Hop hop, int32_t *into);

/* trees.c */
void note_host(const Tree *tree, int node);
void take_notes(const Tree *tree);
Span depth_of(const Tree *tree, int node, int barred);
float spare_flight_s(const Tree *tree, Span depth, int hops, Span height);
void attach(const Tree *tree, int node, int parent, const int32_t *route);
void detach(const Tree *tree, int node);
int seat_guest(const Tree *tree, int host);
int node_of(const Tree *tree, int host);
int empty_seats(const Tree *tree);

/* detours.c */
typedef enum { NEARBY, ANYWHERE, EXHAUSTIVE } Breadth;
bool detour(const Tree *tree, int node, int aim, double limit, Breadth breadth);

/* moves.c and planting.c */
int first_hot(const Tree *tree, int node);
void improve(const Tree *tree, int node);
void plant(const Tree *tree);
