/* Which of a fan's strands takes a frame.
 *
 * A queue sums up past errors, and news of it is late, so to take the quickest strand would ring.
 * A difference of delays, divided by the age of that news, is the share that may safely move:
 *
 *     share = weight + gain x (mean delay - own delay) / age
 *
 * A part of each such change stays in the weight. Where links are deep, small differences are chance,
 * and are left to a slow rule that divides them by the time of a whole step. Draws begin afresh with
 * each step, so that frames keep their strands for as long as the weights stand.
 */
#include "fans.h"

#define GAIN 3              /* 1 leaves the step in which a link slows at 1.6 times its bound */
#define SLOW_GAIN 1         /* halves an imbalance in each step or two */
#define BAND_FRAMES 5       /* from the mean: a deep link's queue wanders so far by chance */
#define JAM_TIMES 2         /* the least delay, and frames: a link with more is slow, however old that news */
#define JAM_FRAMES 12
#define FAR_FRAMES 16       /* in a path's bare round trip: half of a usual queue */
#define LEAST_AGE_FRAMES 4
#define KEPT 0.25           /* of a change, over the frames of one age, so that the weights do not ring */
#define MOST_KEPT 0.5       /* with one frame: the rest was for draining a queue */
#define LATE_TRIPS 2        /* and frames, by which a strand's answer may trail its fan's last */
#define LATE_FRAMES 8
#define TRACE 1e-6          /* of weight, so that a strand with none serves once it alone works */
#define GOLDEN 0.6180339887498949

enum { LEAST_FRAME_BYTES = 32 << 10 }; /* shorter frames meet others' longer ones */

typedef struct {
    double freshness[STRANDS]; /* one over the age; 0 for a strand that may not be taken */
    double changes[STRANDS];
    int place;
} Choice;

double fan_frame_s(const Task *task) {
    return fmax(row_of(task)->length, LEAST_FRAME_BYTES) / task_path(task)->bytes_per_s;
}

bool fan_is_far(const Task *task) {
    return fan_is_deep(task, task_path(task)) && 2 * task_path(task)->latency_s > FAR_FRAMES * fan_frame_s(task);
}

static double beyond(double value, double band) { return value - fmax(fmin(value, band), -band); }
static bool is_new_run(const Task *task) { return task->run->serial > task_path(task)->fan->run; }

static Choice choose(const Task *task, double now_s) {
    const Fan *fan = task_path(task)->fan;
    Choice choice = {.place = -1};
    double delays_s[STRANDS], shares[STRANDS], freshness = 0, mean_s = 0, total = 0, frame_s = fan_frame_s(task);
    double least_s = INFINITY;
    for (int i = 0; i < fan->count; i++) {
        const Strand *strand = &fan->strands[i];
        double since_s = strand->measured_s, behind_s = now_s - strand->asked_s - fan->trip_s;
        delays_s[i] = strand->delay_s;
        if (strand->asked_s) {
            if (strand->is_unproven || strand->is_beaten || behind_s > LATE_TRIPS * fan->trip_s + LATE_FRAMES * frame_s) continue;
            bool trails = fan->heard_s >= strand->asked_s && since_s < strand->asked_s - fan->trip_s;
            if (trails) delays_s[i] = fan->delay_s + behind_s, since_s = strand->asked_s;
        }
        choice.freshness[i] = 1 / (now_s - since_s + LEAST_AGE_FRAMES * frame_s);
        least_s = fmin(least_s, delays_s[i]);
    }
    double jammed_s = !fan_is_deep(task, task_path(task)) ? INFINITY : JAM_TIMES * least_s + JAM_FRAMES * frame_s;
    if (fan_is_far(task)) jammed_s += 2 * task_path(task)->latency_s; /* or else all would swing together */
    for (int i = 0; i < fan->count; i++) {
        if (delays_s[i] > jammed_s) choice.freshness[i] = 0;
        freshness += choice.freshness[i], mean_s += choice.freshness[i] * delays_s[i];
    }
    if (!(freshness > 0)) return choice;
    double band_s = task->run->start.route.spares ? 0 : BAND_FRAMES * frame_s;
    for (int i = 0; i < fan->count; i++) {
        double sooner_s = beyond(mean_s / freshness - delays_s[i], band_s);
        choice.changes[i] = choice.freshness[i] * (GAIN * sooner_s + TRACE / freshness);
        total += shares[i] = choice.freshness[i] ? fmax(fan->strands[i].weight + choice.changes[i], 0) : 0;
    }
    double left = total * fmod(fan->phase + (is_new_run(task) ? 0 : fan->frames * GOLDEN), 1);
    for (int i = 0; i < fan->count && left >= 0; left -= shares[i++])
        if (shares[i]) choice.place = i;
    return choice;
}

int weights_winner(const Fan *fan, double since_s) {
    int winner = -1;
    for (int i = 0; i < fan->count; i++) {
        const Strand *strand = &fan->strands[i];
        if (strand->measured_s <= since_s || strand->is_unproven || strand->is_beaten) continue;
        if (winner < 0 || strand->delay_s < fan->strands[winner].delay_s) winner = i;
    }
    return winner;
}

int weights_peek(const Task *task, double now_s) { return choose(task, now_s).place; }

int weights_take(const Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    Choice choice = choose(task, now_s);
    double gap_s = now_s - fan->used_s, total = 0;
    fan->frames = is_new_run(task) ? 1 : fan->frames + 1, fan->used_s = now_s;
    if (is_new_run(task)) fan->run = task->run->serial;
    if (choice.place < 0) return -1;
    for (int i = 0; i < fan->count; i++) {
        Strand *strand = &fan->strands[i];
        double freshness = choice.freshness[i] ? choice.freshness[i] : 1 / (fan->trip_s + fan_frame_s(task));
        double change = choice.freshness[i] ? choice.changes[i] : -strand->weight;
        if (!choice.freshness[i]) strand->lost_weight = fmaxf(strand->lost_weight, strand->weight);
        total += strand->weight = (float)fmax(strand->weight + fmin(KEPT * gap_s * freshness, MOST_KEPT) * change, TRACE);
    }
    for (int i = 0; i < fan->count; i++) fan->strands[i].weight /= (float)total;
    return choice.place;
}

void weights_prepare(const Task *task, double now_s) {
    Fan *fan = task_path(task)->fan;
    double steps_per_s = task->run->start.speed;
    double part = is_new_run(task) ? 1 / fmax(fan->frames, 1) : fmin((now_s - fan->scouted_s) * steps_per_s, 1);
    fan->slow_gain = SLOW_GAIN * part * steps_per_s;
}

void weights_restore(Fan *fan, int place) {
    float weight = fmaxf(fan->strands[place].lost_weight, 0);
    for (int i = 0; i < fan->count; i++) fan->strands[i].weight *= 1 - weight;
    fan->strands[place].weight += weight;
}

void weights_compare(Fan *fan, int place) {
    Strand *strand = &fan->strands[place];
    for (Strand *other = fan->strands; other < fan->strands + fan->count; other++) {
        if (other == strand || other->measured_s != strand->measured_s) continue;
        double moved = fmax(fmin(fan->slow_gain * (strand->delay_s - other->delay_s), strand->weight), -other->weight);
        strand->weight -= (float)moved, other->weight += (float)moved;
    }
}
