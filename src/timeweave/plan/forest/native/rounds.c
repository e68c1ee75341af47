/* How lanes work side by side, and still all end with the same loads.
 *
 * In a round each lane improves its own strands as if it were alone, and writes a proposal for each
 * that it changed. Then every lane goes back to the round's first loads, and judges all lanes'
 * proposals in the same order. One that no longer gains is turned down, and its tree is put back.
 * Otherwise all lanes would crowd onto the same cheap link.
 *
 * A lane's news is a list of proposals. Each is a heading and its changes. A heading has their
 * number, and the most that they may cost. A heading with no changes ends the list.
 */
#include "forest.h"

typedef enum { PLANT, IMPROVE } Task;

/* Write the changes since the last proposal, if there are any, and return the end of the news. */
static Change *propose(Lane *lane, Change *heading, bool is_certain) {
    Change *end = heading + 1;
    double cost = 0;
    for (const Change *before = lane->log; before < lane->log + lane->logged; before++) {
        Link *link = &lane->links[before->link];
        link->is_logged = false;
        if (link->load != before->bytes) {
            *end++ = (Change){before->link, link->load - before->bytes};
            cost -= link_cost(lane->rules, link, before->bytes - link->load);
        }
    }
    lane->logged = 0;
    /* A move may cost a little, where it is a step towards sending a guest away. */
    *heading = (Change){end - heading - 1, is_certain ? INFINITY : cost > 0 ? 1.1 * cost : 0};
    return heading->link ? end : heading;
}

static void apply(Lane *lane, const Change *heading, double sign) {
    for (const Change *change = heading + 1; change <= heading + heading->link; change++) {
        Link *link = &lane->links[change->link];
        set_load(lane->rules, link, link->load + sign * change->bytes);
    }
}

static bool still_gains(const Lane *lane, const Change *heading) {
    double cost = 0;
    for (const Change *change = heading + 1; change <= heading + heading->link; change++)
        cost += link_cost(lane->rules, &lane->links[change->link], change->bytes);
    return !(cost > heading->bytes);
}

#define EACH_PROPOSAL(heading, news)                                                               \
    for (const Change *heading = (news); heading->link; heading += 1 + heading->link)

static int64_t saved_length(const Tree *tree) {
    return 1 + tree->strand->nodes * (2 + tree->width);
}

static void save(const Tree *tree, int32_t *saved) {
    size_t nodes = (size_t)tree->strand->nodes, bytes = nodes * sizeof *saved;
    saved[0] = (int32_t)(tree->strand - tree->lane->forest->strands);
    memcpy(saved + 1, tree->host, bytes);
    memcpy(saved + 1 + nodes, tree->parent, bytes);
    memcpy(saved + 1 + 2 * nodes, tree->routes, bytes * (size_t)tree->width);
}

static void restore(const Tree *tree, const int32_t *saved) {
    size_t nodes = (size_t)tree->strand->nodes, bytes = nodes * sizeof *saved;
    memcpy(tree->host, saved + 1, bytes);
    memcpy(tree->parent, saved + 1 + nodes, bytes);
    memcpy(tree->routes, saved + 1 + 2 * nodes, bytes * (size_t)tree->width);
}

static void judge(Lane *lane, int64_t own, int64_t lanes, const Change *heard) {
    EACH_PROPOSAL(heading, heard + own * lane->news_size) apply(lane, heading, -1);
    const int32_t *saved = lane->saved;
    for (int64_t other = 0; other < lanes; other++)
        EACH_PROPOSAL(heading, heard + other * lane->news_size) {
            bool is_kept = still_gains(lane, heading);
            if (is_kept)
                apply(lane, heading, 1);
            if (other == own && heading->bytes < INFINITY) {
                Tree tree = tree_of(lane, saved[0]);
                if (!is_kept)
                    restore(&tree, saved);
                saved += saved_length(&tree);
            }
        }
}

/* Strands come in a drawn order, so each is far from the last in memory. */
static Tree fetch(Lane *lane, const int64_t *strands, int64_t at, int64_t count) {
    if (at + 8 < count) {
        __builtin_prefetch(&lane->forest->strands[strands[at + 8]]);
        Tree next = tree_of(lane, strands[at + 4]);
        __builtin_prefetch(next.host), __builtin_prefetch(next.parent);
        __builtin_prefetch(next.routes + next.width), __builtin_prefetch(next.passes_on);
    }
    return tree_of(lane, strands[at]);
}

/* One lane's turn in a round. `heard` has all lanes' news of the round before, and `told` gets
 * this round's. A strand for whose proposal there is no room left waits for the next pass. */
API void forest_turn(Lane *lane, int64_t own, int64_t lanes, const Change *heard, Change *told,
                     int64_t task, const int64_t *strands, int64_t count) {
    if (lanes > 1)
        judge(lane, own, lanes, heard);
    Change *news = told + own * lane->news_size, *end = news;
    int32_t *saved = lane->saved;
    for (int64_t at = 0; at < count; at++) {
        Tree tree = fetch(lane, strands, at, count);
        if (task == PLANT) {
            plant(&tree);
            continue;
        }
        int node = first_hot(&tree, 0);
        lane->work += 1 + tree.strand->nodes / 2;
        if (node == tree.strand->nodes)
            continue;
        if (lanes == 1) {
            improve(&tree, node);
        } else if (end - news + 2 * lane->fabric->links + 2 < lane->news_size &&
                   saved - lane->saved + saved_length(&tree) <= lane->saved_size) {
            save(&tree, saved);
            improve(&tree, node);
            Change *heading = end;
            if ((end = propose(lane, heading, false)) != heading)
                saved += saved_length(&tree);
        }
    }
    propose(lane, end, true)->link = 0;
}
