/* The data of all other hosts. It speaks the pump's frames, keeps each host's timetable with one
 * frame in flight on a connection, and compares every byte. It is cheap because every stream is cut
 * from one small table, at a place that depends on the peer and the step. With a codec, it packs
 * every frame that it sends.
 *
 * If these hosts answer late, the real one goes round by relays. They pass such a frame on in no time.
 */
#include "internal.h"

#include "../packing/native/packing.h"
#include "arrival.h"

#include <errno.h>
#include <stdatomic.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { PERIOD = 262138, MOST_BYTES = 1 << 20, GREETING_BYTES = NAME_BYTES + 16 };
enum { MOST_LINES = 8192, MOST_ROWS = 1 << 20, MOST_THREADS = 16, POLL_BATCH = 16 };
enum { MOST_HOPS = 16, LANE_HOST = 6 }; /* the byte of a lane that numbers its far end: see addresses.py */

#define GRAIN_S 50e-6

/* A frame to send. `next` is the one after it on its line. */
typedef struct {
    double due;
    int64_t key, length, line, next;
} Frame;

/* A connection. One thread serves it. */
typedef struct {
    int fd, peer;
    int64_t greeting, header_bytes, payload_bytes; /* yet to skip; read; read */
    int64_t head, due;                             /* its next frame, and how many are due */
    bool flying;
    double arrived_s; /* by the kernel's stamp, as in the pump, so that this one's lateness is no queue */
    uint8_t *code;    /* of a packed frame that has come in pieces */
    Header header;
    uint8_t lanes[MOST_HOPS * LANE_BYTES];
} Line;
static_assert(offsetof(Line, lanes) == offsetof(Line, header) + sizeof(Header), "they are read as one");

static uint8_t table[PERIOD + MOST_BYTES];
static Line lines[MOST_LINES];
static Hash hash;
static Codec codec;
static _Thread_local void *packer;
static _Thread_local uint8_t *room;
static uint64_t seed, group;
static int threads, bell, epolls[MOST_THREADS], kicks[MOST_THREADS];
static const Frame *frames;
static int64_t frame_count, expected_bytes;
static uint32_t tag;
static uint16_t real; /* the real host's position */
static _Atomic int64_t step = -1, started = -1, got_bytes;
static _Atomic int64_t arrived_in[MOST_ROWS]; /* the step plus 1, so that a repeat counts once */
static _Atomic double origin_s, lead, speed, limit;
API _Atomic int64_t wrong, repeated;
API _Atomic double first_s, whole_s;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static const uint8_t *stream(int64_t peer, int64_t number, int64_t at) {
    return table + (at + 4098 * peer + 70002 * number) % PERIOD;
}

static void post_frame(const Line *line, Header header, const uint8_t *payload) {
    uint32_t sizes[] = {header.length, header.hops};
    header.size_check = (uint32_t)hash(sizes, sizeof sizes, seed);
    uint8_t head[sizeof header + sizeof line->lanes];
    size_t length = head_bytes(&header), start = offsetof(Header, checksum);
    memcpy(head, &header, sizeof header);
    memcpy(head + sizeof header, line->lanes, length - sizeof header);
    header.check = (uint32_t)hash(head + start, length - start, seed);
    memcpy(head, &header, sizeof header);
    struct iovec parts[] = {{head, length}, {(void *)payload, header.length}};
    sendmsg(line->fd, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, MSG_NOSIGNAL);
}

static void kick_all(void) {
    for (int i = 0; i < threads; i++) eventfd_write(kicks[i], 1);
}

static void send_due(Line *line) {
    if (!line->due || line->flying) return;
    const Frame *frame = &frames[line->head];
    const uint8_t *payload = stream(line->peer, step, frame->key);
    Header header = {.kind = DATA, .length = (uint32_t)frame->length, .key = frame->key, .tag = tag,
                     .source = (uint16_t)line->peer, .target = real, .group = group, .step = (uint64_t)step,
                     .checksum = hash(payload, (size_t)frame->length, seed), .scarce = !!packer};
    size_t prefix = sizeof header.length;
    size_t size = packer ? codec.encode(packer, PACK_BFLOAT16, (size_t)frame->key, payload, header.length, room + prefix) : 0;
    if (size) payload = memcpy(room, &header.length, prefix), header.length = (uint32_t)(prefix + size), header.packed = true;
    header.sent_s = now_s();
    line->head = frame->next, line->due--, line->flying = true;
    post_frame(line, header, payload);
}

/* The host for which the frame that is being read is meant. */
static int target(const Line *line) {
    return line->header.hops ? line->lanes[(line->header.hops - 1) * LANE_BYTES + LANE_HOST] : line->peer;
}

/* Returns the length of a packed payload, which it has compared. */
static uint32_t unpack(const Line *line, const uint8_t *payload) {
    const Header *header = &line->header;
    uint32_t length;
    memcpy(&length, payload, sizeof length);
    if (length > MOST_BYTES || !codec.decode(packer, payload + sizeof length, header->length - sizeof length, room, length))
        abort();
    wrong += !!memcmp(room, stream(target(line), (int64_t)header->step, header->key), length);
    return length;
}

static void arrived(Line *line, uint32_t length) {
    Header header = line->header;
    if (header.kind == ACKNOWLEDGEMENT) line->flying = false, send_due(line);
    if (header.kind != DATA) return;
    int64_t number = (int64_t)header.step;
    wrong += header.checksum != hash(stream(target(line), number, header.key), length, seed);
    uint32_t stamp = ticks(line->arrived_s);
    for (int hop = 0; hop < header.hops; hop++)
        memcpy(line->lanes + hop * LANE_BYTES + sizeof(uint64_t), &stamp, sizeof stamp);
    header.kind = ACKNOWLEDGEMENT, header.cause = 0;
    header.answered_length = header.length, header.length = 0;
    header.received_s = line->arrived_s, header.answered_s = now_s();
    post_frame(line, header, NULL);
    if (number != step) return;
    if (atomic_exchange(&arrived_in[header.row % MOST_ROWS], number + 1) == number + 1) {
        repeated++;
    } else if ((got_bytes += length) >= expected_bytes && !whole_s) {
        whole_s = now_s();
        eventfd_write(bell, 1);
    }
}

/* The other hosts begin when the real one does, as if they were as quick. */
static void begin_with(const Header *header) {
    double never_s = 0;
    if ((int64_t)header->step != step || started == step ||
        !atomic_compare_exchange_strong(&first_s, &never_s, now_s()))
        return;
    origin_s = first_s;
    started = step;
    kick_all();
    eventfd_write(bell, 1);
}

/* Of a frame's header and lanes, as far as that is known yet. */
static int64_t head_length(const Line *line) {
    if (line->header_bytes < (int64_t)sizeof(Header)) return sizeof(Header);
    if (line->header.hops > MOST_HOPS) abort();
    return (int64_t)head_bytes(&line->header);
}

static void take(Line *line, const uint8_t *bytes, int64_t length) {
    const Header *header = &line->header;
    for (int64_t count; length; bytes += count, length -= count) {
        const uint8_t *payload = bytes;
        if (line->greeting) {
            line->greeting -= count = LESSER(length, line->greeting);
        } else if (line->header_bytes < head_length(line)) {
            count = LESSER(length, head_length(line) - line->header_bytes);
            memcpy((char *)line + offsetof(Line, header) + line->header_bytes, bytes, (size_t)count);
            line->header_bytes += count;
        } else {
            begin_with(header);
            count = LESSER(length, header->length - line->payload_bytes);
            int64_t at = header->key + line->payload_bytes;
            if (!header->packed) {
                wrong += !!memcmp(bytes, stream(target(line), (int64_t)header->step, at), (size_t)count);
            } else if (count < header->length) {
                payload = line->code = realloc(line->code, header->length);
                memcpy(line->code + line->payload_bytes, bytes, (size_t)count);
            }
            line->payload_bytes += count;
        }
        if (line->header_bytes < head_length(line) || line->payload_bytes < header->length) continue;
        arrived(line, header->packed && header->length ? unpack(line, payload) : header->length);
        line->header_bytes = line->payload_bytes = 0;
    }
}

static void read_from(Line *line, uint8_t *scratch) {
    _Alignas(struct cmsghdr) char notes[CMSG_SPACE(sizeof(struct timespec))];
    struct msghdr message = {.msg_iov = &(struct iovec){scratch, MOST_BYTES}, .msg_iovlen = 1,
                             .msg_control = notes, .msg_controllen = sizeof notes};
    ssize_t length = recvmsg(line->fd, &message, MSG_DONTWAIT);
    if (length > 0) {
        double age_s = arrival_age_s(&message);
        line->arrived_s = now_s() - age_s;
        take(line, scratch, length);
    } else if (!length || errno != EAGAIN) {
        close(line->fd);
    }
}

/* Sends this thread's frames that are due, from `*next` on. Returns how long until another is. */
static double release(int me, int64_t *next) {
    double reached = fmin(lead + (now_s() + GRAIN_S - origin_s) * speed, limit);
    for (; *next < frame_count; ++*next) {
        const Frame *frame = &frames[*next];
        Line *line = &lines[frame->line];
        if (frame->line % threads != me) continue;
        if (frame->due > limit) break;
        if (frame->due > reached) return GRAIN_S + (frame->due - reached) / speed;
        if (!line->due++) line->head = *next;
        send_due(line);
    }
    return 1;
}

static void *work(void *argument) {
    int me = (int)(intptr_t)argument;
    uint8_t *scratch = malloc(MOST_BYTES);
    if (codec.create) packer = codec.create((int)codec.variant), room = malloc(2 * MOST_BYTES);
    prctl(PR_SET_TIMERSLACK, 1000), prctl(PR_SET_NAME, "mirror");
    for (int64_t next = 0, running = -1;;) {
        if (running != started) running = started, next = 0;
        double wait_s = running == step && running >= 0 ? release(me, &next) : 1;
        struct timespec wait = {(time_t)wait_s, (long)(fmod(wait_s, 1) * 1e9)};
        struct epoll_event events[POLL_BATCH];
        int count = epoll_pwait2(epolls[me], events, POLL_BATCH, &wait, NULL);
        for (int i = 0; i < count; i++) {
            Line *line = events[i].data.ptr;
            if (line) read_from(line, scratch);
        }
    }
    return NULL;
}

__attribute__((constructor)) static void make_table(void) {
    uint64_t x = 88172645463325252u;
    for (int i = 0; i < PERIOD + MOST_BYTES; i++) {
        x ^= x << 13, x ^= x >> 7, x ^= x << 17;
        table[i] = i < PERIOD ? (uint8_t)x : table[i - PERIOD];
    }
}

/* Before the start, makes the data these bfloat16s, which fill at least a period. */
API void mirror_tensors(const uint8_t *values, const Codec *its_codec) {
    for (int i = 0; i < PERIOD + MOST_BYTES; i++) table[i] = values[i % PERIOD];
    codec = *its_codec;
}

/* Returns a descriptor that is readable when `first_s` or `whole_s` has been set. */
API int mirror_start(Hash its_hash, uint64_t its_seed, uint64_t its_group, int its_real, int count) {
    real = (uint16_t)its_real;
    hash = its_hash, seed = its_seed, group = its_group, threads = LESSER(count, MOST_THREADS);
    for (intptr_t i = 0; i < threads; i++) {
        pthread_t thread;
        epolls[i] = epoll_create1(0), kicks[i] = eventfd(0, 0);
        epoll_ctl(epolls[i], EPOLL_CTL_ADD, kicks[i], &(struct epoll_event){EPOLLIN | EPOLLET, {0}});
        pthread_create(&thread, NULL, work, (void *)i);
    }
    return bell = eventfd(0, EFD_NONBLOCK);
}

API void mirror_add(int number, int fd, int peer, int accepted) {
    if (number >= MOST_LINES) abort();
    lines[number] = (Line){.fd = fd, .peer = peer, .greeting = accepted * GREETING_BYTES};
    struct epoll_event event = {EPOLLIN, {&lines[number]}};
    epoll_ctl(epolls[number % threads], EPOLL_CTL_ADD, fd, &event);
}

API void mirror_arm(int64_t number, uint32_t its_tag, const Frame *rows, int64_t count, int64_t bytes,
                    double its_lead, double its_speed, double its_limit) {
    frames = rows, frame_count = count, expected_bytes = bytes, tag = its_tag;
    lead = its_lead;
    speed = its_speed;
    limit = its_limit;
    got_bytes = repeated = 0;
    first_s = whole_s = 0;
    step = number;
}

API double mirror_position(void) {
    return started == step ? fmin(lead + (now_s() - origin_s) * speed, limit) : 0;
}

/* As in the pump, the time spent at the limit is lost. */
API void mirror_go_ahead(void) {
    if (started == step) {
        double position = mirror_position();
        origin_s = now_s();
        lead = position;
    }
    limit = INFINITY;
    kick_all();
}

/* Fills blocks, or counts the wrong ones. Each is an address, a length, a peer and a place. */
API int64_t mirror_blocks(const int64_t *rows, int64_t count, int64_t number, int fill) {
    int64_t bad = 0;
    for (const int64_t *row = rows; row < rows + 4 * count; row += 4) {
        for (int64_t done = 0, part; (part = LESSER(row[1] - done, MOST_BYTES)); done += part) {
            const uint8_t *bytes = stream(row[2], number, row[3] + done);
            if (fill) memcpy((char *)row[0] + done, bytes, (size_t)part);
            else bad += !!memcmp((char *)row[0] + done, bytes, (size_t)part);
        }
    }
    return bad;
}
