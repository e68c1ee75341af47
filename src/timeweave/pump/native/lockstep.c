/* Keeps all senders to one host, or to one rack, at about the same place in their timetables.
 *
 * A rack that many hosts send to is a small part of each one's window, so no window would close for its
 * queues. But its hosts see the progress in all the heads that come, and their replies tell it. A frame
 * waits until it would arrive no more than a target ahead of those heads. So the senders share one
 * window, which the rack's links slide, and none of them falls behind by chance.
 *
 * This applies only where queues show. A word that is old holds nothing, so no frame waits for ever.
 */
#include "spray.h"

static double expected(const Flow *flow, double at_s) {
    return flow->front.progress + (at_s - flow->front.at_s) * flow->front.pace * flow->run->start.speed;
}

void front_hear(Flow *flow, double progress, double arrived_s) {
    Front *front = &flow->front;
    if (front->step != flow->step) *front = (Front){flow->step, progress, 1, arrived_s};
    double usual = expected(flow, arrived_s), most = FRONT_CLIP * flow->queue_s / flow->span_s;
    double change = within(progress - usual, -most, most) / FRONT_HEADS;
    double pace = front->pace + change * flow->span_s / (FRONT_TRIPS * flow->usual_trip_s);
    *front = (Front){flow->step, usual + change, within(pace, LEAST_PACE, 1), arrived_s};
}

void front_tell(Spray *spray, uint16_t step, Receipt *receipt) {
    const Flow *flow = flow_named(spray, step);
    if (!flow || flow->front.step != step) return;
    receipt->flow = step, receipt->pace = (uint16_t)(flow->front.pace * UINT16_MAX);
    receipt->progress = (float)expected(flow, receipt->arrived_s);
}

/* Its time is when a frame would have had to leave, to arrive then by empty links. */
void front_learn(Spray *spray, Channel *channel, const Receipt *receipt, Delay delay) {
    Flow *flow = flow_named(spray, receipt->flow);
    if (!flow) return;
    double pace = fmax((double)receipt->pace / UINT16_MAX, LEAST_PACE);
    channel->front = region_of(spray, channel)->front = (Front){flow->step, receipt->progress, pace, delay.sent_s + delay.queue_s};
    if (!list_empty(&flow->line)) flow_stir(spray, flow);
}

static double reached_s(const Front *front, const Flow *flow, double progress, double target_s) {
    if (front->step != flow->step) return 0;
    double gap_s = (progress - front->progress) / flow->run->start.speed;
    return front->at_s + fmin(gap_s / front->pace, gap_s + MOST_SLIP * target_s);
}

/* The queue that a frame meets may be another group's. */
static double others_target_s(Spray *spray, const Flow *flow) {
    double most_s = 0;
    int searched = 0;
    EACH(node, &spray->flows) {
        const Flow *other = OWNER(node, Flow, node);
        if (searched++ == MOST_SEARCHED) break;
        if (other != flow && other->flying_bytes > 0) most_s = fmax(most_s, other->deepest_s);
    }
    return most_s;
}

/* When a frame may leave that is so far into its timetable. */
double front_ready_s(Spray *spray, Channel *channel, const Flow *flow, double progress) {
    double target_s = fmin(QUEUE_SHARE * FULL_QUEUE_BYTES / channel->bytes_per_s, flow->deepest_s) + spray->noise_s;
    double lead_s = FRONT_LEAD * target_s * fmax(flow_boldness(flow), 1) + others_target_s(spray, flow);
    double own_s = reached_s(&channel->front, flow, progress, target_s);
    return fmax(own_s, reached_s(&region_of(spray, channel)->front, flow, progress, target_s)) - lead_s;
}
