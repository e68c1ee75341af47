#pragma once

#include <string.h>
#include <sys/socket.h>
#include <time.h>

/* How long ago the kernel got the last of these bytes, which is long if this process stalled.
 * Read the clock after this, so that a stall in between cannot make them look early.
 */
static inline double arrival_age_s(struct msghdr *message) {
    struct cmsghdr *note = CMSG_FIRSTHDR(message);
    struct timespec stamp, wall;
    if (!note || note->cmsg_type != SCM_TIMESTAMPNS) return 0;
    memcpy(&stamp, CMSG_DATA(note), sizeof stamp);
    clock_gettime(CLOCK_REALTIME, &wall);
    double age_s = (double)(wall.tv_sec - stamp.tv_sec) + (double)(wall.tv_nsec - stamp.tv_nsec) / 1e9;
    return age_s > 0 && age_s < 60 ? age_s : 0; /* the wall clock can be set */
}
