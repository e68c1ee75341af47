/* Walks of a fabric's graph that Python would take too long over. graph.py describes each. */
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define API __attribute__((visibility("default")))

enum { MAX_CLASSES = 64, MAX_DIGITS = 6, UNREACHED = UINT16_MAX, NO_CHOICE = UINT16_MAX };

typedef struct {
    const int32_t *starts, *links; /* each node's, ascending */
} Lists;

/* What the classes that lead to one switch are made from. Switches are numbered from 0 here. */
typedef struct {
    uint16_t last_plus_one, classes;
    uint16_t digit_count; /* none if the paths are too many to list */
    struct {
        uint16_t hops, place, radix;
    } digits[MAX_DIGITS];
    uint16_t hops[];
} Reach;

typedef struct {
    int64_t hosts, nodes, slots, slot_bytes;
    const int32_t *tail, *head;
    Lists out, in, trunks_out, trunks_in;
    char *reaches;    /* the latest of each slot */
    int32_t *scratch; /* two for each node */
} Graph;

#define EACH(link, lists, node)                                                                    \
    for (const int32_t *link = (lists).links + (lists).starts[node],                               \
                       *link##_end = (lists).links + (lists).starts[(node) + 1];                   \
         link < link##_end; link++)

API uint64_t graph_scramble(uint64_t state, uint64_t value) {
    state = (state + value + 1) * 0x9E3779B97F4A7C15u;
    state = (state ^ state >> 31) * 0xBF58476D1CE4E5B9u;
    return state ^ state >> 29;
}

static void count_classes(Reach *reach, const int32_t *radices, int most_hops) {
    int64_t place = 1;
    reach->digit_count = 0;
    for (int hops = 1; hops <= most_hops; hops++) {
        if (radices[hops] == 1) continue;
        if (place * radices[hops] > MAX_CLASSES) {
            reach->classes = MAX_CLASSES, reach->digit_count = 0;
            return;
        }
        int digit = reach->digit_count++;
        reach->digits[digit].hops = (uint16_t)hops, reach->digits[digit].place = (uint16_t)place;
        place *= reach->digits[digit].radix = (uint16_t)radices[hops];
    }
    reach->classes = (uint16_t)place;
}

static const Reach *reach_of(const Graph *g, int last) {
    Reach *reach = (Reach *)(g->reaches + (last - g->hosts) % g->slots * g->slot_bytes);
    if (reach->last_plus_one == last - g->hosts + 1) return reach;
    uint16_t *hops = reach->hops;
    memset(hops, 0xFF, (size_t)(g->nodes - g->hosts) * sizeof *hops);
    int32_t *queue = g->scratch, *radices = queue + g->nodes, count = 1, most_hops = 0;
    queue[0] = last, hops[last - g->hosts] = 0, radices[0] = 1;
    for (int done = 0; done < count; done++) {
        int node = queue[done], own = hops[node - g->hosts], ways = 0;
        if (own > most_hops) radices[most_hops = own] = 1;
        EACH(link, g->trunks_out, node) ways += hops[g->head[*link] - g->hosts] == own - 1;
        if (ways > radices[own]) radices[own] = ways;
        EACH(link, g->trunks_in, node) {
            int tail = g->tail[*link];
            if (hops[tail - g->hosts] != UNREACHED) continue;
            hops[tail - g->hosts] = (uint16_t)(own + 1), queue[count++] = tail;
        }
    }
    count_classes(reach, radices, most_hops);
    reach->last_plus_one = (uint16_t)(last - g->hosts + 1);
    return reach;
}

/* Class k picks each switch's link by one digit of k, a digit for each distance. Where the paths
 * are too many for that, classes take a switch's links in turn, from a scrambled start. */
static int pick_of(const Reach *reach, int last, int node, int own, int ways, int k) {
    if (ways == 1) return 0;
    if (!reach->digit_count) {
        uint64_t start = graph_scramble(graph_scramble(0, (uint64_t)last), (uint64_t)node);
        return ((int)(graph_scramble(start, (uint64_t)(k / ways)) % (uint64_t)ways) + k) % ways;
    }
    for (int digit = 0; digit < reach->digit_count; digit++)
        if (reach->digits[digit].hops == own)
            return k / reach->digits[digit].place % reach->digits[digit].radix % ways;
    return 0;
}

static int next_link(const Graph *g, const Reach *reach, int last, int node, int k) {
    int own = reach->hops[node - g->hosts], ways = 0, first = -1;
    EACH(link, g->trunks_out, node)
        if (reach->hops[g->head[*link] - g->hosts] == own - 1 && !ways++) first = *link;
    if (ways == 1) return first;
    int pick = pick_of(reach, last, node, own, ways, k);
    EACH(link, g->trunks_out, node)
        if (reach->hops[g->head[*link] - g->hosts] == own - 1 && !pick--) return *link;
    return first;
}

API int graph_classes(const Graph *g, int last) { return reach_of(g, last)->classes; }

API int graph_hops(const Graph *g, int first, int last) {
    int hops = reach_of(g, last)->hops[first - g->hosts];
    return hops == UNREACHED ? -1 : hops;
}

/* For each switch, `ranks` gets its hops and its lowest link that leads nearer, and `choices` the
 * place among its trunks of its link in every class. This walk has memory of its own, so threads may
 * make it at once. Returns the number of classes, or 0 if there is no memory. */
API int graph_forwarding(const Graph *shared, int last, int32_t *ranks, uint16_t *choices) {
    Graph own = *shared, *g = &own;
    size_t words = 2 * (size_t)g->nodes + (size_t)g->trunks_out.starts[g->nodes];
    if (!(g->scratch = calloc(words * sizeof(int32_t) + (size_t)g->slot_bytes, 1))) return 0;
    g->slots = 1, g->reaches = (char *)(g->scratch + words);
    const Reach *reach = reach_of(g, last);
    int32_t *nearer = g->scratch, classes = reach->classes;
    for (int node = (int)g->hosts; node < g->nodes; node++, ranks += 2, choices += classes) {
        int hops = reach->hops[node - g->hosts], ways = 0, place = 0;
        EACH(link, g->trunks_out, node) {
            nearer[ways] = place++;
            ways += reach->hops[g->head[*link] - g->hosts] == hops - 1;
        }
        ranks[0] = ways ? hops : 0;
        ranks[1] = ways ? g->trunks_out.links[g->trunks_out.starts[node] + nearer[0]] : -1;
        if (ways < 2) {
            uint16_t only = ways ? (uint16_t)nearer[0] : NO_CHOICE;
            for (int k = 0; k < classes; k++) choices[k] = only;
        }
        for (int k = 0, turn = reach->digit_count ? 1 : ways; ways > 1 && k < classes;) {
            int pick = pick_of(reach, last, node, hops, ways, k);
            for (int taken = 0; taken < turn && k < classes; taken++, k++) {
                choices[k] = (uint16_t)nearer[pick];
                if (++pick == ways) pick = 0;
            }
        }
    }
    free(g->scratch);
    return classes;
}

/* The first of these routes that no class of its last switch takes, or -1. `tables` has each such
 * switch's choices, and `place` each trunk's. A route that has no trunk has a `last` of 0. */
API int64_t graph_first_stray(const Graph *g, int64_t routes, const int64_t *offsets,
                              const int64_t *links, const int32_t *last, const uint16_t *place,
                              const uint16_t *const *tables, const int64_t *classes) {
    for (int64_t route = 0; route < routes; route++) {
        if (!last[route]) continue;
        int64_t count = classes[last[route]], first = offsets[route] + 1;
        int64_t stop = offsets[route + 1] - 1, hop = first;
        const uint16_t *table = tables[last[route]];
        for (int64_t k = 0; k < count && hop < stop; k++)
            for (hop = first; hop < stop; hop++)
                if (table[(g->tail[links[hop]] - g->hosts) * count + k] != place[links[hop]]) break;
        if (hop < stop) return route;
    }
    return -1;
}

/* The distinct paths, `width` apart, each after the first class that takes it. */
API int graph_paths(const Graph *g, int first, int last, int32_t *rows, int width) {
    int hops = graph_hops(g, first, last), count = 0;
    const Reach *reach = reach_of(g, last);
    for (int k = 0; hops >= 0 && k < reach->classes; k++) {
        int32_t *row = rows + count * width;
        row[0] = k;
        for (int hop = 1, node = first; hop <= hops; node = g->head[row[hop++]])
            row[hop] = next_link(g, reach, last, node, k);
        bool is_new = true;
        for (const int32_t *other = rows; is_new && other < row; other += width) {
            int hop = 1;
            while (hop <= hops && other[hop] == row[hop]) hop++;
            is_new = hop <= hops;
        }
        count += is_new;
    }
    return count;
}

/* `known` and `arrives` have a bit for each class of each switch. */
static bool gets_there(const Graph *g, const Reach *reach, int node, int k, const bool *works,
                       uint64_t *known, uint64_t *arrives) {
    int last = reach->last_plus_one - 1 + (int)g->hosts;
    uint64_t bit = (uint64_t)1 << k;
    int32_t *path = g->scratch, length = 0;
    while (node != last && !(known[node - g->hosts] & bit)) {
        known[(path[length++] = node) - g->hosts] |= bit;
        int link = next_link(g, reach, last, node, k);
        if (!works[link]) return false;
        node = g->head[link];
    }
    if (node != last && !(arrives[node - g->hosts] & bit)) return false;
    while (length--) arrives[path[length] - g->hosts] |= bit;
    return true;
}

/* Mark the switches that are cabled to `last`, but have a link that does not work in every class.
 * `bits` is zeros, two for each switch. */
API void graph_parted(const Graph *g, int last, const bool *works, uint64_t *bits, bool *parted) {
    const Reach *reach = reach_of(g, last);
    for (int node = (int)g->hosts; node < g->nodes; node++) {
        parted[node] = reach->hops[node - g->hosts] != UNREACHED;
        for (int k = 0; parted[node] && k < reach->classes; k++)
            parted[node] = !gets_there(g, reach, node, k, works, bits, bits + g->nodes - g->hosts);
    }
}

API int graph_class_of(const Graph *g, int first, int last, const int32_t *path, int hops) {
    if (graph_hops(g, first, last) != hops) return -1;
    const Reach *reach = reach_of(g, last);
    for (int k = 0; k < reach->classes; k++) {
        int hop = 0, node = first;
        while (hop < hops && next_link(g, reach, last, node, k) == path[hop]) node = g->head[path[hop++]];
        if (hop == hops) return k;
    }
    return -1;
}

/* With no `rows`, it sets the width that they need, and returns how many there may be. */
API int64_t graph_routes(const Graph *g, int source, int target, int32_t *rows, int32_t *width) {
    int64_t count = 0;
    EACH(port, g->out, source) {
        int first = g->head[*port];
        if (first == target && rows) rows[count * *width] = *port;
        count += first == target;
        if (first < g->hosts) continue;
        EACH(entry, g->in, target) {
            int last = g->tail[*entry], hops = last < g->hosts ? -1 : graph_hops(g, first, last);
            if (hops < 0) continue;
            if (!rows) {
                count += graph_classes(g, last);
                if (hops + 2 > *width) *width = hops + 2;
                continue;
            }
            int32_t *row = rows + count * *width;
            int found = graph_paths(g, first, last, row, *width);
            for (count += found; found--; row += *width) row[0] = *port, row[hops + 1] = *entry;
            if (graph_classes(g, last) > 1) /* a repeat may have been left in the next row */
                memset(row, 0xFF, (size_t)*width * sizeof *row);
        }
    }
    return count;
}

/* Ties go to the lower switch, and then to the lower link. Only small fabrics have detours, so the
 * nearest switch is found by looking at all. Returns how many links it has listed. */
API int graph_lightest_tree(const Graph *g, int last, uint64_t seed, int32_t *links) {
    enum { SETTLED = -1 };
    int32_t *distance = g->scratch, *via = distance + g->nodes, count = 0;
    for (int64_t node = g->hosts; node < g->nodes; node++) distance[node] = INT32_MAX;
    for (int32_t nearest = last, least = 0; least < INT32_MAX;) {
        if (nearest != last) links[count++] = via[nearest];
        distance[nearest] = SETTLED;
        EACH(link, g->trunks_in, nearest) {
            uint64_t number = (uint64_t)*link + 1;
            int32_t tail = g->tail[*link], far = least + (1 << (seed * number * number >> 32) % 10);
            if (far < distance[tail] || (far == distance[tail] && *link < via[tail]))
                distance[tail] = far, via[tail] = *link;
        }
        least = INT32_MAX;
        for (int32_t node = (int32_t)g->hosts; node < g->nodes; node++)
            if (distance[node] != SETTLED && distance[node] < least) least = distance[nearest = node];
    }
    return count;
}

typedef struct {
    double cost;
    int32_t node, via;
} Visit;

static void push(Visit *heap, size_t *size, Visit visit) {
    size_t place = (*size)++;
    for (; place && heap[(place - 1) / 2].cost > visit.cost; place = (place - 1) / 2)
        heap[place] = heap[(place - 1) / 2];
    heap[place] = visit;
}

static Visit pop(Visit *heap, size_t *size) {
    Visit least = heap[0], moved = heap[--*size];
    size_t place = 0;
    for (size_t child; (child = 2 * place + 1) < *size; place = child) {
        child += child + 1 < *size && heap[child + 1].cost < heap[child].cost;
        if (heap[child].cost >= moved.cost) break;
        heap[place] = heap[child];
    }
    heap[place] = moved;
    return least;
}

/* False if there is no memory for it. */
API bool graph_cheapest(const Graph *g, int source, const double *prices, double price_cost,
                        const double *noise, const double *node_costs, int32_t *via) {
    size_t most = (size_t)g->out.starts[g->nodes] + 1;
    Visit *heap = malloc(most * sizeof *heap + (size_t)g->nodes * sizeof(double));
    if (!heap) return false;
    double *best = (double *)(heap + most);
    for (int node = 0; node < g->nodes; node++) best[node] = __builtin_inf(), via[node] = -1;
    size_t size = 0;
    for (push(heap, &size, (Visit){0, source, -1}); size;) {
        Visit visit = pop(heap, &size);
        if (best[visit.node] < 0) continue;
        best[visit.node] = -1, via[visit.node] = visit.via; /* settled */
        if (__builtin_isinf(node_costs[visit.node])) continue;
        double here = visit.cost + node_costs[visit.node];
        EACH(link, g->out, visit.node) {
            int head = g->head[*link];
            if (best[head] < 0) continue;
            double cost = here + (1 + *noise++ / 2 + price_cost * prices[*link]);
            if (cost < best[head]) push(heap, &size, (Visit){best[head] = cost, head, *link});
        }
    }
    free(heap);
    return true;
}

/* These two take any links, and `words` of bits for each node. */
API void graph_spread(const uint64_t *bits, int64_t words, const int64_t *starts,
                      const int64_t *targets, int64_t links, uint64_t *reached) {
    for (int64_t link = 0; link < links; link++)
        for (int64_t word = 0; word < words; word++)
            reached[targets[link] * words + word] |= bits[starts[link] * words + word];
}

API void graph_meet(const uint64_t *bits, int64_t words, const int64_t *starts,
                    const int64_t *targets, int64_t links, const uint64_t *others, bool *met) {
    for (int64_t link = 0; link < links; link++)
        for (int64_t word = 0; word < words; word++)
            met[link] |= !!(bits[starts[link] * words + word] & others[targets[link] * words + word]);
}
