/* What a receipt shows of the queues on the way there, and of round trips. It needs no common clock.
 *
 * A unit's queue is its delay above the least to that host. If even the quickest units there and back
 * have queued, their sum is longer than the least round trip to that rack, and half of the rest counts.
 */
#include "spray.h"

static const double DRIFT = 1e-4; /* how fast two hosts' clocks may part */
static const double JUMP_S = 0.1; /* by which a delay must pass its round trip to show a new clock */
enum { MEAN_OF = 8, NOISE_MEAN_OF = 128 };

Region *region_of(Spray *spray, Channel *channel) {
    if (channel->leaf < 0) return &channel->own;
    if (channel->leaf >= spray->region_count) {
        spray->regions = resize(spray->regions, ((size_t)channel->leaf + 1) * sizeof(Region));
        while (spray->region_count <= channel->leaf) spray->regions[spray->region_count++] = (Region){0};
    }
    return &spray->regions[channel->leaf];
}

double delay_target_s(const Spray *spray, const Channel *channel, const Flow *flow) {
    return (flow->queue_s ? flow->queue_s : fmin(QUEUE_SHARE * FULL_QUEUE_BYTES / channel->bytes_per_s, STEPLESS_QUEUE_S)) + spray->noise_s;
}

/* Each link after the first stores and forwards one datagram. */
static double own_time_s(const Spray *spray, const Channel *channel, int bytes) {
    return (bytes + (channel->link_count - 1) * LESSER(bytes, spray->given.datagram_bytes)) / channel->bytes_per_s;
}

double delay_patience_s(Spray *spray, Channel *channel, const Flow *flow, int bytes) {
    const Region *region = region_of(spray, channel);
    double target_s = delay_target_s(spray, channel, flow);
    if (is_unpaced(spray, flow) && bytes < CHEAP_BYTES)
        target_s = fmin(target_s, spray->noise_s + spray->given.datagram_bytes / channel->bytes_per_s);
    double beyond_s = region->spread_s ? region->trip_s + PATIENCE * region->spread_s : 2 * target_s + 4 * spray->noise_s;
    return 2 * channel->latency_s + own_time_s(spray, channel, bytes) + fmax(beyond_s, 0) + HEDGE * target_s;
}

/* Two units that took one way, one after the other, met much the same queues. They differ by how late the hosts were. */
void delay_note_noise(Spray *spray, double difference_s) {
    spray->mean_noise_s += (fmin(fabs(difference_s), 4 * spray->noise_s) - spray->mean_noise_s) / NOISE_MEAN_OF;
    spray->noise_s = within(spray->mean_noise_s, LEAST_NOISE_S, MOST_NOISE_S);
}

/* Of a unit of so many bytes, or of a scout. */
Delay delay_measure(Spray *spray, Channel *channel, const Receipt *receipt, int bytes, double arrived_s) {
    Region *region = region_of(spray, channel);
    Floor *floor = &channel->floor;
    double trip_s = fmax((int32_t)(ticks(arrived_s) - receipt->label.stamp) * STAMP_S, 0), sent_s = arrived_s - trip_s;
    double own_s = own_time_s(spray, channel, bytes);
    double there_s = receipt->arrived_s - sent_s - own_s, back_s = arrived_s - receipt->arrived_s - receipt->held_s;
    back_s = fmax(back_s, -own_s - there_s); /* no round trip is shorter than nothing, whatever a clock has done */
    if (fmax(there_s - floor->there_s, back_s - floor->back_s) > trip_s + JUMP_S) floor->there_s = floor->back_s = INFINITY;
    double drift_s = DRIFT * fmax(arrived_s - floor->heard_s, 0), beyond_s = there_s + back_s - 2 * channel->latency_s;
    *floor = (Floor){fmin(floor->there_s + drift_s, there_s), fmin(floor->back_s + drift_s, back_s), arrived_s, 0};
    region->least_s = region->heard_s ? fmin(region->least_s + DRIFT * fmax(arrived_s - region->heard_s, 0), beyond_s) : beyond_s;
    region->heard_s = arrived_s;
    floor_follow_slew(floor, back_s, 2 * channel->latency_s, region->least_s, channel->bytes_per_s);
    double hidden_s = fmax((floor->there_s + floor->back_s - region->least_s) / 2 - channel->latency_s, 0);
    double queue_s = there_s - floor->there_s + hidden_s + STAMP_S;
    return (Delay){sent_s, trip_s - fmax(receipt->held_s - MOST_HELD_S, 0), queue_s - spray->noise_s, own_s};
}

void delay_note_loss(Spray *spray, Channel *channel, const Flow *flow) {
    Region *region = region_of(spray, channel);
    region->queue_s += (LOSS_QUEUES * delay_target_s(spray, channel, flow) - region->queue_s) / MEAN_OF;
}

/* A few units behind a slow link must not make the host patient with all the rest. */
void delay_learn(Spray *spray, Channel *channel, const Flow *flow, Delay delay) {
    Region *region = region_of(spray, channel);
    double target_s = delay_target_s(spray, channel, flow), beyond_s = delay.trip_s - 2 * channel->latency_s - delay.own_s;
    if (!region->spread_s) region->trip_s = beyond_s, region->spread_s = fmax(target_s, beyond_s) / 2;
    beyond_s = fmin(beyond_s, 2 * fmax(region->trip_s, 0) + PATIENCE * region->spread_s + 2 * target_s);
    if (queues_show(spray, flow)) beyond_s = fmin(beyond_s, region->trip_s + fmax(region->trip_s, 0) / 2 + target_s);
    region->spread_s += (fabs(beyond_s - region->trip_s) - region->spread_s) / MEAN_OF;
    region->trip_s += (beyond_s - region->trip_s) / MEAN_OF;
    region->queue_s += (delay.queue_s - region->queue_s) / MEAN_OF;
    region->seen_s += (delay.queue_s - region->seen_s) / MEAN_OF;
    channel->trip_s = delay.trip_s, region->learned_s = delay.sent_s + delay.trip_s;
}
