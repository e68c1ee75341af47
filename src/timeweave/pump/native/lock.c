/* The pump's lock is held for a microsecond, and a sleep and a wake-up take ten. So a thread spins
 * for it first. A spin is in vain if the holder has lost its core, and the next is then shorter.
 */
#include "internal.h"

#include <time.h>

static bool try_lock(Pump *pump) {
    return !__atomic_load_n(&pump->locked, __ATOMIC_RELAXED) && !pthread_mutex_trylock(&pump->lock);
}

bool spin_for_lock(Pump *pump) {
    if (try_lock(pump)) return true;
    int spin_ns = __atomic_load_n(&pump->spin_ns, __ATOMIC_RELAXED);
    int most_ns = (int)(pump->limits.spin_s * 1e9);
    double until_s = clock_s(pump) + spin_ns / 1e9;
    bool taken;
    while (!(taken = try_lock(pump)) && clock_s(pump) < until_s) {
#ifdef __SSE2__
        __builtin_ia32_pause();
#endif
    }
    int next_ns = taken ? LESSER(spin_ns + most_ns / 64, most_ns) : spin_ns / 2 + most_ns / 32;
    if (next_ns != spin_ns) __atomic_store_n(&pump->spin_ns, next_ns, __ATOMIC_RELAXED);
    return taken;
}

void wait_unlocked(Pump *pump, pthread_cond_t *condition, double until_s) {
    struct timespec until = as_timespec(until_s);
    __atomic_store_n(&pump->locked, false, __ATOMIC_RELAXED);
    if (until_s) pthread_cond_timedwait(condition, &pump->lock, &until);
    else pthread_cond_wait(condition, &pump->lock);
    __atomic_store_n(&pump->locked, true, __ATOMIC_RELAXED);
}

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
void trace(Pump *pump, char kind, const Task *task, double x) {
    static FILE *file; static int tried;
    if (!tried++ && getenv("TW_TRACE")) { char name[300]; snprintf(name, 300, "%s/c%d", getenv("TW_TRACE"), getpid()); file = fopen(name, "w"); }
    tried = 1;
    if (!file || (task->run->start.flags & TINY)) return;
    const Run *r = task->run;
    fprintf(file, "%.4f %c %d %d %d %d %d %d %d %.4f\n", clock_s(pump), kind, (int)(r->start.group % 1000), (int)r->start.step, (int)r->start.source, (int)(task - r->tasks), (int)row_of(task)->peer, task->path, (int)task->attempts, x);
    if (kind == 'A' && r->progress.unacknowledged <= 1) fflush(file);
}
