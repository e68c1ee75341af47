/* A lane's loads and prices. */
#include "forest.h"

/* Add the strand's bytes to a route, or with a sign of -1 take them off. */
void book(const Tree *tree, const int32_t *route, double sign) {
    Lane *lane = tree->lane;
    EACH_LAYER(offset, tree) EACH_LINK(at, tree, route) {
        Link *link = &lane->links[offset + *at];
        if (!link->is_logged) {
            link->is_logged = true;
            lane->log[lane->logged++] = (Change){offset + *at, link->load};
        }
        set_load(lane->rules, link, link->load + sign * tree->strand->bytes);
    }
}

/* What `book` would add to all that is paid. */
double cost_of(const Tree *tree, const int32_t *route, double sign) {
    double cost = 0;
    const Lane *lane = tree->lane;
    EACH_LAYER(offset, tree) EACH_LINK(at, tree, route)
        cost += link_cost(lane->rules, &lane->links[offset + *at], sign * tree->strand->bytes);
    return cost;
}

/* Take the strand off a route, and return what that saves. */
double lift(const Tree *tree, const int32_t *route) {
    book(tree, route, -1);
    return cost_of(tree, route, 1);
}

float latency_of(const Tree *tree, const int32_t *route) {
    float latency_s = 0;
    EACH_LINK(at, tree, route) latency_s += tree->lane->links[*at].latency_s;
    return latency_s;
}

/* Give every usable link this load, and its price under the present rules. */
API void forest_reprice(Lane *lane, const double *load, int64_t count) {
    for (int64_t at = 0; at < count; at++)
        if (lane->links[at].price < INFINITY)
            set_load(lane->rules, &lane->links[at], load[at]);
}
