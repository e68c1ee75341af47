/* Carries the transport's datagrams on UDP sockets that Python has made (agent/carrier.py).
 *
 * They leave from the *sources*, one for each source port, and come in by the *doors*, which share the
 * agent's port. Each begins with the cluster's ticket, by which the kernel tells it from the agent's
 * other datagrams. One with a false ticket goes no further.
 */
#include "datagrams.h"

#include "arrival.h"

#include <errno.h>
#include <netinet/in.h>
#include <sys/epoll.h>

enum { SOL_DATAGRAMS = 17, SEGMENT = 103, COALESCED = 104 }; /* UDP_SEGMENT and UDP_GRO, which old headers lack */
enum { SLOT_BYTES = 64 << 10, MOST_SLOTS = MOST_READ * SCRATCH_BYTES / SLOT_BYTES, MOST_TAKEN = 8 };

struct Carrier {
    uint64_t ticket;
    int doors[MOST_DOORS], sources[MOST_SOURCES];
    int door_count, source_count, last_door;
    uint64_t ready;             /* a bit for each door that may have datagrams */
    uint32_t rings[MOST_DOORS]; /* how often each has been said to */
    size_t usual_bytes;         /* of one message in the latest read */
    bool segments;              /* the kernel cuts a burst into its datagrams */
};

typedef union {
    char bytes[CMSG_SPACE(sizeof(struct timespec)) + CMSG_SPACE(sizeof(struct in_pktinfo)) + CMSG_SPACE(sizeof(int))];
    size_t alignment;
} Notes;

int pump_carry(Pump *pump, uint64_t ticket, const int32_t *doors, int door_count, const int32_t *sources,
               int source_count, int segments) {
    if (door_count < 1 || door_count > MOST_DOORS || source_count < 1 || source_count > MOST_SOURCES) return 0;
    lock(pump);
    bool sound = !pump->carrier && pump->most_threads;
    if (sound) {
        Carrier *carrier = pump->carrier = zeroed(sizeof *carrier);
        *carrier = (Carrier){.ticket = ticket, .door_count = door_count, .source_count = source_count, .segments = segments};
        memcpy(carrier->doors, doors, (size_t)door_count * sizeof *doors);
        memcpy(carrier->sources, sources, (size_t)source_count * sizeof *sources);
    }
    for (int i = 0; sound && i < door_count; i++) {
        struct epoll_event event = {EPOLLIN | EPOLLET, {.u64 = FIRST_DOOR + (uint64_t)i}};
        sound = !epoll_ctl(pump->epoll, EPOLL_CTL_ADD, doors[i], &event);
    }
    unlock(pump);
    return sound;
}

void carrier_ring(Pump *pump, int door) {
    pump->carrier->ready |= (uint64_t)1 << door;
    pump->carrier->rings[door]++;
}

bool carrier_can_read(const Pump *pump) { return pump->carrier && pump->carrier->ready; }
bool carrier_can_write(const Pump *pump) { return pump->carrier && spray_is_ready(pump); }

static void add_note(struct msghdr *message, int level, int type, const void *value, size_t size) {
    struct cmsghdr *note = (struct cmsghdr *)(void *)((char *)message->msg_control + message->msg_controllen);
    *note = (struct cmsghdr){.cmsg_len = CMSG_LEN(size), .cmsg_level = level, .cmsg_type = type};
    memcpy(CMSG_DATA(note), value, size);
    message->msg_controllen += CMSG_SPACE(size);
}

/* Returns an errno. The first may be that of an earlier datagram, which a host or a switch has refused. */
static int send_all(int fd, struct mmsghdr *messages, int count) {
    for (int failures = 0; count;) {
        int sent = sendmmsg(fd, messages, (unsigned)count, MSG_DONTWAIT);
        if (sent > 0) messages += sent, count -= sent;
        else if (errno == EAGAIN || errno == ENOBUFS || failures++) return errno;
    }
    return 0;
}

/* A message for each datagram of `whole`. No part lies in two. */
static int cut_up(const struct msghdr *whole, size_t datagram_bytes, struct mmsghdr *messages) {
    int count = 0;
    size_t bytes = datagram_bytes;
    for (struct iovec *part = whole->msg_iov; part < whole->msg_iov + whole->msg_iovlen; part++) {
        if (bytes == datagram_bytes && part->iov_len) {
            messages[count].msg_hdr = *whole;
            messages[count].msg_hdr.msg_iov = part, messages[count++].msg_hdr.msg_iovlen = bytes = 0;
        }
        if (count) messages[count - 1].msg_hdr.msg_iovlen++;
        bytes += part->iov_len;
    }
    return count;
}

/* Without the lock. What the kernel refuses is lost like any other datagram. */
static void send_burst(const Pump *pump, Carrier *carrier, Burst *burst) {
    Head heads[MOST_BURST];
    struct iovec parts[MOST_BURST_PARTS];
    struct mmsghdr messages[MOST_BURST];
    struct sockaddr_in to = {.sin_family = AF_INET};
    struct in_pktinfo from = {0};
    Notes notes = {0};
    const uint8_t *lane = burst->way.lane;
    memcpy(&from.ipi_spec_dst, lane + SOURCE_AT, sizeof from.ipi_spec_dst);
    memcpy(&to.sin_addr, lane + DESTINATION_AT, sizeof to.sin_addr);
    to.sin_port = htons((uint16_t)(lane[PORT_AT] | lane[PORT_AT + 1] << 8));
    burst->label.ticket = carrier->ticket;
    struct msghdr whole = {.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = parts, .msg_control = &notes};
    whole.msg_iovlen = (size_t)burst_parts(pump, burst, heads, parts);
    if (from.ipi_spec_dst.s_addr) add_note(&whole, IPPROTO_IP, IP_PKTINFO, &from, sizeof from);
    int source = carrier->sources[burst->way.port % carrier->source_count];
    if (burst->count > 1 && !burst->is_single && __atomic_load_n(&carrier->segments, __ATOMIC_RELAXED)) {
        messages->msg_hdr = whole;
        add_note(&messages->msg_hdr, SOL_DATAGRAMS, SEGMENT, &(uint16_t){(uint16_t)burst->datagram_bytes}, sizeof(uint16_t));
        int cause = send_all(source, messages, 1);
        if (cause == EIO) __atomic_store_n(&carrier->segments, false, __ATOMIC_RELAXED); /* a card with no checksums */
        else if (cause != EMSGSIZE && cause != EINVAL) return;
    }
    int count = cut_up(&whole, burst->datagram_bytes, messages);
    /* Python hears of a smaller MTU from the source. Until then they leave by a door, which lets IP cut them. */
    if (send_all(source, messages, count) == EMSGSIZE) send_all(carrier->doors[0], messages, count);
}

void carrier_write(Pump *pump) {
    Burst bursts[MOST_TAKEN];
    int count = spray_take(pump, bursts, MOST_TAKEN);
    size_t bytes = 0;
    if (!count) return;
    for (int i = 0; i < count; i++) bytes += bursts[i].bytes;
    unlock_for(pump, bytes);
    for (int i = 0; i < count; i++) send_burst(pump, pump->carrier, &bursts[i]);
    lock(pump);
    spray_sent(pump, bursts, count);
}

/* Datagrams end to end, from one sender. */
typedef struct {
    uint8_t back[LANE_BYTES];
    uint8_t *bytes;
    size_t length, datagram_bytes;
    double arrived_s;
} Parcel;

/* Its length is 0 unless every datagram in it has the ticket. */
static Parcel parcel_of(const Pump *pump, uint64_t ticket, struct mmsghdr *read) {
    struct msghdr *message = &read->msg_hdr;
    double age_s = arrival_age_s(message);
    Parcel parcel = {{0}, message->msg_iov->iov_base, read->msg_len, read->msg_len, clock_s(pump) - age_s};
    memcpy(parcel.back + DESTINATION_AT, &((struct sockaddr_in *)message->msg_name)->sin_addr, sizeof(struct in_addr));
    for (struct cmsghdr *note = CMSG_FIRSTHDR(message); note; note = CMSG_NXTHDR(message, note)) {
        int size;
        if (note->cmsg_level == IPPROTO_IP && note->cmsg_type == IP_PKTINFO)
            memcpy(parcel.back + SOURCE_AT, CMSG_DATA(note) + offsetof(struct in_pktinfo, ipi_addr), sizeof(struct in_addr));
        if (note->cmsg_level != SOL_DATAGRAMS || note->cmsg_type != COALESCED) continue;
        memcpy(&size, CMSG_DATA(note), sizeof size);
        if (size > 0) parcel.datagram_bytes = (size_t)size;
    }
    for (size_t at = 0; at < parcel.length; at += parcel.datagram_bytes) {
        uint64_t said = ~ticket;
        if (parcel.length - at >= sizeof(Head)) memcpy(&said, parcel.bytes + at, sizeof said);
        if (said != ticket) parcel.length = 0;
    }
    return parcel;
}

/* Where the kernel has joined none, each of a unit's datagrams would take a turn of the lock. A copy costs less. */
static bool join(Parcel *first, const Parcel *next) {
    bool fits = first->length && !(first->length % first->datagram_bytes) && next->length <= first->datagram_bytes &&
                first->length + next->length <= SLOT_BYTES && !memcmp(first->back, next->back, LANE_BYTES);
    if (!fits) return false;
    Label last;
    memcpy(&last, first->bytes + first->length - first->datagram_bytes, sizeof last);
    if (last.kind != PIECE || last.count) return false;
    memcpy(first->bytes + first->length, next->bytes, next->length);
    first->length += next->length, first->arrived_s = next->arrived_s;
    return true;
}

static void hand_over(Pump *pump, const Parcel *parcel) {
    if (parcel->length) spray_receive(pump, parcel->back, parcel->bytes, parcel->length, parcel->datagram_bytes, parcel->arrived_s);
}

/* Several threads may read one door. It stays ready until one finds it empty, and it has not rung since. */
void carrier_read(Pump *pump, uint8_t *scratch, size_t scratch_bytes) {
    Carrier *carrier = pump->carrier;
    struct mmsghdr messages[MOST_SLOTS];
    struct sockaddr_in senders[MOST_SLOTS];
    struct iovec slots[MOST_SLOTS];
    Notes notes[MOST_SLOTS];
    int door = carrier->last_door;
    do door = (door + 1) % carrier->door_count;
    while (!(carrier->ready >> door & 1));
    uint32_t rings = carrier->rings[carrier->last_door = door];
    size_t most = LESSER(scratch_bytes / SLOT_BYTES, (size_t)pump->limits.turn_bytes / (carrier->usual_bytes + 1) + 1);
    unlock_for(pump, most * carrier->usual_bytes);
    for (size_t i = 0; i < most; i++) {
        slots[i] = (struct iovec){scratch + i * SLOT_BYTES, SLOT_BYTES};
        messages[i].msg_hdr = (struct msghdr){.msg_name = &senders[i], .msg_namelen = sizeof *senders, .msg_iov = &slots[i],
                                              .msg_iovlen = 1, .msg_control = &notes[i], .msg_controllen = sizeof *notes};
    }
    int count = recvmmsg(carrier->doors[door], messages, (unsigned)most, MSG_DONTWAIT, NULL);
    bool is_empty = count < 0 ? errno == EAGAIN : (size_t)count < most;
    size_t bytes = 0;
    Parcel parcel = {0};
    for (int i = 0; i < count; i++) {
        Parcel next = parcel_of(pump, carrier->ticket, &messages[i]);
        bytes += next.length;
        if (!next.length || join(&parcel, &next)) continue;
        hand_over(pump, &parcel);
        parcel = next;
    }
    hand_over(pump, &parcel);
    lock(pump);
    if (count > 0) carrier->usual_bytes = bytes / (size_t)count;
    if (is_empty && rings == carrier->rings[door]) carrier->ready &= ~((uint64_t)1 << door);
}
