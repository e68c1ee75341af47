/* Draws a fair sample of a net's units, from which the coordinator rates the links.
 *
 * A sample stands for a part of its group's rate while that group had units under way. So it needs
 * no common clock, and pauses between steps, or a group that ends early, make no link seem slow.
 */
#include "spray.h"

enum { BRIEF = GAUGE_CLOCKS }; /* the clock of answers and brief steps, which keep to no rate */
enum { ARRIVED, MISSING, SCOUTED, URNS };
static const int URN_SIZES[URNS] = {MOST_GAUGED / 2, MOST_GAUGED / 4, MOST_GAUGED / 4};

struct Gauge {
    struct { double busy_s, noted_s; } clocks[BRIEF + 1];
    struct {
        uint64_t offered;
        Gauged kept[MOST_GAUGED / 2];
    } urns[URNS];
};

static Net *net_for(Pump *pump, const Channel *channel, Draw draw) {
    int path = draw.end < channel->end_count ? channel->ends[draw.end].path : -1;
    Net *net = path < 0 ? NULL : net_of(pump, channel->net);
    if (!net || path >= net->path_count) return NULL;
    if (!net->gauge) net->gauge = zeroed(sizeof(Gauge));
    return net;
}

static int clock_of(const Pump *pump, const Flow *flow) {
    return is_unpaced(pump->spray, flow) ? BRIEF : (int)(flow->group % GAUGE_CLOCKS);
}

static void offer(Pump *pump, Gauge *gauge, int urn, Gauged unit) {
    uint64_t place = gauge->urns[urn].offered++, size = (uint64_t)URN_SIZES[urn];
    if (place >= size) place = spray_bits(pump->spray) % (place + 1);
    if (place < size) gauge->urns[urn].kept[place] = unit;
}

/* A scout has no bytes. */
void gauge_arrived(Pump *pump, const Channel *channel, const Flow *flow, Draw draw, int bytes, Delay delay) {
    Net *net = net_for(pump, channel, draw);
    if (!net) return;
    int clock = clock_of(pump, flow);
    float wait = (float)(delay.queue_s / delay_target_s(pump->spray, channel, flow));
    offer(pump, net->gauge, bytes ? ARRIVED : SCOUTED, (Gauged){channel->ends[draw.end].path, draw.port, clock, wait, (float)bytes});
    if (!bytes) return;
    double now_s = clock_s(pump), *noted_s = &net->gauge->clocks[clock].noted_s;
    net->gauge->clocks[clock].busy_s += now_s - fmax(*noted_s, fmin(delay.sent_s, now_s));
    *noted_s = now_s;
}

/* Negative bytes take back a unit that was only late. */
void gauge_lost(Pump *pump, const Message *message, Draw draw, int bytes) {
    Net *net = net_for(pump, message->channel, draw);
    if (!net) return;
    int clock = clock_of(pump, message->flow);
    offer(pump, net->gauge, MISSING, (Gauged){message->channel->ends[draw.end].path, draw.port, clock, NAN, (float)bytes});
}

int pump_gauged(Pump *pump, Net *net, Gauged *units) {
    lock(pump);
    Gauge *gauge = net->gauge;
    int count = 0;
    for (int clock = 0; gauge && clock < BRIEF; clock++)
        gauge->clocks[BRIEF].busy_s = fmax(gauge->clocks[BRIEF].busy_s, gauge->clocks[clock].busy_s);
    for (int urn = 0; gauge && urn < URNS; urn++) {
        uint64_t offered = gauge->urns[urn].offered, kept = LESSER(offered, (uint64_t)URN_SIZES[urn]);
        for (uint64_t place = 0; place < kept; place++) {
            double busy_s = gauge->clocks[gauge->urns[urn].kept[place].clock].busy_s;
            units[count] = gauge->urns[urn].kept[place];
            units[count++].bytes_per_s *= (float)((double)offered / (double)kept / (busy_s > 0 ? busy_s : 1));
        }
        gauge->urns[urn].offered = 0;
    }
    for (int clock = 0; gauge && clock <= BRIEF; clock++) gauge->clocks[clock].busy_s = 0;
    unlock(pump);
    return count;
}
