#pragma once

#include <string.h>
#include <sys/socket.h>
#include <time.h>

static inline double seconds_of(struct timespec at) { return (double)at.tv_sec + (double)at.tv_nsec / 1e9; }

static inline double seconds_on(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return seconds_of(now);
}

/* How long ago the kernel got the last of these bytes, which is long if this process stalled.
 * Read the clock after this, so that a stall in between cannot make them look early.
 *
 * The kernel stamps by the wall clock, which can be set. One early stamp would spoil the least
 * delays for days, so nothing counts as older than this thread's first sight of the present setting.
 */
static inline double arrival_age_s(struct msghdr *message) {
    static const double SET_S = 2e-5;
    static _Thread_local double ahead_s, set_s;
    struct cmsghdr *note = CMSG_FIRSTHDR(message);
    struct timespec stamp;
    if (!note || note->cmsg_type != SCM_TIMESTAMPNS) return 0;
    memcpy(&stamp, CMSG_DATA(note), sizeof stamp);
    double before_s = seconds_on(CLOCK_MONOTONIC), wall_s = seconds_on(CLOCK_REALTIME), after_s = seconds_on(CLOCK_MONOTONIC);
    if (wall_s - ahead_s < before_s - SET_S || wall_s - ahead_s > after_s + SET_S) ahead_s = wall_s - after_s, set_s = after_s;
    double age_s = wall_s - seconds_of(stamp);
    return age_s < 0 ? 0 : age_s < after_s - set_s ? age_s : after_s - set_s;
}
