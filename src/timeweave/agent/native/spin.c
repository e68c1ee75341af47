/* Serves leased groups from the agent's sockets, for as long as nothing comes that needs Python. */
#define _GNU_SOURCE
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>

#include "../../protocol/short/native/short.h"
#include "packets.h"

enum { CLIENT, DATAGRAMS, DOORBELL }; /* what a descriptor is */
enum { READY = 16 };

typedef struct { /* spinner.py mirrors it */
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

/* It returns after `turn_s`, or once it has waited so long for a step's next flight or for a call.
 * The result is a number of datagrams, as `take_datagrams` leaves them. */
API int spin_serve(const Sockets *sockets, double turn_s, double step_s, double call_s) {
    const Host *host = sockets->host;
    double until_s = spin_now() + turn_s;
    for (bool needs_python = false; !needs_python && !host->is_wanted;) {
        struct epoll_event events[READY];
        int ready = epoll_wait((int)sockets->epoll, events, READY, 0), left;
        for (int i = 0; i < ready; i++) {
            int descriptor = (int)(uint32_t)events[i].data.u64, kind = (int)(events[i].data.u64 >> 32);
            if (kind == CLIENT) needs_python |= !take_call(sockets, descriptor);
            else if (kind == DOORBELL) needs_python |= sockets->collect(sockets->host) > 0;
            else if ((left = take_datagrams(sockets, descriptor))) return left;
        }
        if (ready <= 0) sched_yield();
        double now_s = spin_now();
        if (now_s > until_s || now_s > host->active_s + (host->open_steps ? step_s : call_s)) break;
    }
    return 0;
}
