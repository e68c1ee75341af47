/* Many datagrams in one system call. The root of 256 hosts reads 650 a step, and sends as many. */
#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

#include "../../pump/native/arrival.h"
#include "packets.h"

enum { AT_ONCE = 64 };

typedef struct {
    int32_t socket;
    struct in_addr source, destination; /* a source of 0 is left to the kernel */
    uint16_t port, unused;              /* in the network's order */
} Target;

_Static_assert(sizeof(Target) == 16 && sizeof(Arrival) == 16, "packets.py mirrors these");

typedef union {
    char pktinfo[CMSG_SPACE(sizeof(struct in_pktinfo))], stamp[CMSG_SPACE(sizeof(struct timespec))];
    size_t alignment;
} Note;

static double seconds(struct timespec time) {
    return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

static void set_source(struct msghdr *header, Note *note, struct in_addr source) {
    struct in_pktinfo info = {.ipi_spec_dst = source};
    memset(note, 0, sizeof *note);
    header->msg_control = note, header->msg_controllen = sizeof note->pktinfo;
    struct cmsghdr *first = CMSG_FIRSTHDR(header);
    first->cmsg_len = CMSG_LEN(sizeof info);
    first->cmsg_level = IPPROTO_IP, first->cmsg_type = IP_PKTINFO;
    memcpy(CMSG_DATA(first), &info, sizeof info);
}

/* The same bytes to each target. Those that share a socket should follow each other.
 * One that the kernel refuses is as good as lost, which the protocol repairs. */
API void packets_send(const Target *targets, int count, char *data, int bytes) {
    struct iovec body = {data, (size_t)bytes};
    struct mmsghdr messages[AT_ONCE];
    struct sockaddr_in addresses[AT_ONCE];
    Note notes[AT_ONCE];
    while (count > 0) {
        int run = 0;
        for (; run < count && run < AT_ONCE && targets[run].socket == targets->socket; run++) {
            const Target *target = &targets[run];
            addresses[run] = (struct sockaddr_in){
                .sin_family = AF_INET, .sin_port = target->port, .sin_addr = target->destination};
            struct msghdr *header = &messages[run].msg_hdr;
            *header = (struct msghdr){.msg_name = &addresses[run],
                                      .msg_namelen = sizeof *addresses,
                                      .msg_iov = &body,
                                      .msg_iovlen = 1};
            if (target->source.s_addr) set_source(header, &notes[run], target->source);
        }
        int sent = sendmmsg(targets->socket, messages, (unsigned)run, MSG_DONTWAIT);
        sent = sent > 0 ? sent : 1;
        targets += sent, count -= sent;
    }
}

int packets_receive(int socket, char *slots, int slot_bytes, Arrival *arrivals, int count) {
    struct iovec bodies[AT_ONCE];
    struct mmsghdr messages[AT_ONCE];
    Note notes[AT_ONCE];
    count = count < AT_ONCE ? count : AT_ONCE;
    for (int i = 0; i < count; i++) {
        bodies[i] = (struct iovec){slots + (size_t)i * (size_t)slot_bytes, (size_t)slot_bytes};
        messages[i].msg_hdr = (struct msghdr){.msg_iov = &bodies[i],
                                              .msg_iovlen = 1,
                                              .msg_control = &notes[i],
                                              .msg_controllen = sizeof notes[i].stamp};
    }
    count = recvmmsg(socket, messages, (unsigned)count, MSG_DONTWAIT, NULL);
    for (int i = 0; i < count; i++) {
        double age_s = arrival_age_s(&messages[i].msg_hdr);
        struct timespec steady;
        clock_gettime(CLOCK_MONOTONIC, &steady);
        arrivals[i] = (Arrival){seconds(steady) - age_s, messages[i].msg_len};
    }
    return count > 0 ? count : 0;
}
