/* Evens out the cables of a bond. journal/bonds.md has the numbers.
 *
 * A path across a bond has *twins*: connections along the same links, each of which a hash has put
 * on some cable. Nobody knows which, but frames on a fuller cable are later. So a twin gets frames
 * by its weight, which falls while its frames are later than the others', and rises while sooner.
 * A cable's queue is its excess times the step's time so far. So in a step, however many its frames:
 *
 *     weight *= 1 - gain x (own delay - usual delay) / the step's time
 */
#include "internal.h"

#define GAIN 5           /* 2 would undo a lone cable's excess in a step, but others share it; 8 rings */
#define MOST_LATER 0.2   /* of a step; more may be TCP's repair, or a paused peer */
#define MEMORY_FRAMES 8  /* in the running mean of all twins' delays */
#define LEAST_WEIGHT 0.01

#define EACH_TWIN(path, first) for (Path *path = (first); path; path = path->twin.next)

static double within(double value, double limit) { return fmax(fmin(value, limit), -limit); }

int pump_net_twins(Pump *pump, Net *net, const int32_t *numbers, int count) {
    lock(pump);
    bool fit = count > 0;
    for (int i = 0; fit && i < count; i++) {
        fit = numbers[i] >= 0 && numbers[i] < net->path_count && !net->paths[numbers[i]]->twin.first;
        if (!fit) break;
        const Path *path = net->paths[numbers[i]], *first = net->paths[numbers[0]];
        fit = path->host == first->host && path->link_count == first->link_count &&
              !memcmp(path->links, first->links, (size_t)path->link_count * sizeof *path->links);
        for (int before = 0; before < i; before++) fit &= numbers[before] != numbers[i];
    }
    for (int i = 0; fit && i < count; i++)
        net->paths[numbers[i]]->twin = (Twin){
            .first = net->paths[numbers[0]],
            .next = i + 1 < count ? net->paths[numbers[i + 1]] : NULL,
            .number = numbers[i],
            .weight = 1.0 / count,
        };
    unlock(pump);
    return fit;
}

/* The twin of its own path whose turn it is. Turns begin afresh with each step, so that a deal
 * changes only when the weights do.
 */
int twin_choose(const Task *task, double now_s) {
    int number = task->own;
    const Run *run = task->run;
    Path *first = run->net->paths[number]->twin.first, *best = NULL;
    if (task->attempts || task->pinned || task->tied || run->start.flags & TINY) return number;
    bool is_new_step = run->serial > first->twin.run;
    if (is_new_step) first->twin.run = run->serial, first->twin.last_frames = first->twin.frames, first->twin.frames = 0;
    first->twin.frames++;
    EACH_TWIN(path, first) {
        Twin *twin = &path->twin;
        twin->credit = within((is_new_step ? 0 : twin->credit) + twin->weight, 1);
        if (path_is_sound(path, now_s) && (!best || twin->credit > best->twin.credit)) best = path;
    }
    if (!best) return number;
    best->twin.credit = within(best->twin.credit - 1, 1);
    return best->twin.number;
}

/* After a frame has given the path its delay. */
void twin_learn(Path *path, double steps_per_s) {
    Path *first = path->twin.first;
    if (!first) return;
    double later_s = path->delay_s - first->twin.usual_s, total = 0;
    double frames = fmax(fmax(first->twin.frames, first->twin.last_frames), MEMORY_FRAMES);
    first->twin.usual_s += later_s / MEMORY_FRAMES;
    path->twin.weight = fmax(path->twin.weight - GAIN * within(later_s * steps_per_s, MOST_LATER) / frames, LEAST_WEIGHT);
    EACH_TWIN(each, first) total += each->twin.weight;
    EACH_TWIN(each, first) each->twin.weight /= total;
}
