/* Waits that are too short for Python: an agent's on the sockets of leased groups, and a client's. */
#define _GNU_SOURCE
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>

#include "../../protocol/short/native/short.h"
#include "packets.h"

enum { CLIENT, DATAGRAMS, DOORBELL }; /* what a descriptor is */
enum { NEEDS_PYTHON = 0, IN_VAIN = -1, TIME_IS_UP = -2 };
enum { READY = 16, TURN_MS = 1 }; /* the loop's timers count milliseconds too */

typedef struct { /* leased.py mirrors it */
    Host *host;
    __typeof__(short_call) *call;
    __typeof__(short_hear) *hear;
    __typeof__(short_collect) *collect;
    char *slots;
    Arrival *arrivals;
    int64_t slot_bytes, slot_count, epoll;
} Sockets;

API double spin_now(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

/* A client's spin. Returns 1 if a packet has come, plus 2 if a yield took over `lost_ns`. */
API int spin_for_packet(int descriptor, int most_ns, int lost_ns) {
    struct pollfd socket = {descriptor, POLLIN, 0};
    double now_s = spin_now(), before_s = now_s, until_s = now_s + most_ns / 1e9;
    bool has_come;
    while (!(has_come = poll(&socket, 1, 0) > 0) && now_s < until_s && now_s < before_s + lost_ns / 1e9)
        sched_yield(), before_s = now_s, now_s = spin_now();
    return has_come + 2 * (now_s >= before_s + lost_ns / 1e9);
}

/* A client that has missed a message must not take a later one for it. */
API int spin_tell(int descriptor, const uint8_t *bytes, int length) {
    if (send(descriptor, bytes, (size_t)length, MSG_DONTWAIT | MSG_NOSIGNAL) == length) return true;
    shutdown(descriptor, SHUT_WR);
    return false;
}

/* Until the descriptor is closed. */
API void spin_watch(const Sockets *sockets, int descriptor, int kind) {
    struct epoll_event event = {EPOLLIN, {.u64 = (uint64_t)kind << 32 | (uint64_t)descriptor}};
    epoll_ctl((int)sockets->epoll, EPOLL_CTL_ADD, descriptor, &event);
}

/* Any other packet stays in the socket, with the descriptors that it carries. */
static bool take_call(const Sockets *sockets, int descriptor) {
    uint8_t packet[QUEUE_BYTES];
    ssize_t length = recv(descriptor, packet, sizeof packet, MSG_PEEK | MSG_DONTWAIT);
    if (length <= 0 || !sockets->call(sockets->host, descriptor, packet, (int)length)) return false;
    recv(descriptor, packet, 1, MSG_DONTWAIT);
    return true;
}

/* Returns 0 if it has taken them all. Otherwise their number, and those it took have -1 bytes. */
static int take_datagrams(const Sockets *sockets, int descriptor) {
    Arrival *arrivals = sockets->arrivals;
    int count = packets_receive(descriptor, sockets->slots, (int)sockets->slot_bytes, arrivals, (int)sockets->slot_count);
    bool is_any_left = false;
    for (int i = 0; i < count; i++) {
        const uint8_t *datagram = (uint8_t *)sockets->slots + i * sockets->slot_bytes;
        if (sockets->hear(sockets->host, datagram, (int)arrivals[i].bytes, arrivals[i].arrived_s)) arrivals[i].bytes = -1;
        else is_any_left = true;
    }
    return is_any_left ? count : 0;
}

/* It spins for so long for a step's next flight, or for a call. If that is 0, it may sleep.
 * A positive result is a number of datagrams, as `take_datagrams` leaves them. */
API int spin_serve(const Sockets *sockets, double step_s, double call_s, int sleeps) {
    const Host *host = sockets->host;
    double began_s = spin_now();
    for (double now_s = began_s; now_s < began_s + TURN_MS / 1e3; now_s = spin_now()) {
        double limit_s = host->open_steps ? step_s : call_s, until_s = host->active_s + limit_s;
        bool spins = now_s < until_s, needs_python = false;
        if (!spins && limit_s && until_s > began_s) return IN_VAIN;
        if (!spins && !sleeps) break;
        struct epoll_event events[READY];
        int ready = epoll_wait((int)sockets->epoll, events, READY, spins ? 0 : TURN_MS), left;
        for (int i = 0; i < ready; i++) {
            int descriptor = (int)(uint32_t)events[i].data.u64, kind = (int)(events[i].data.u64 >> 32);
            if (kind == CLIENT) needs_python |= !take_call(sockets, descriptor);
            else if (kind == DOORBELL) needs_python |= sockets->collect(sockets->host) > 0;
            else if ((left = take_datagrams(sockets, descriptor))) return left;
        }
        if (needs_python || host->is_wanted) return NEEDS_PYTHON;
        if (ready <= 0 && spins) sched_yield();
    }
    return TIME_IS_UP;
}
