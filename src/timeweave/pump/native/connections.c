/* Byte streams: sockets that Python has made, or their twins in memory. */
#include "internal.h"

#include "arrival.h"

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <linux/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

enum { MAX_PARTS = 64 };
static const double PROBED_TRIPS = 1.3; /* less than 2, since the next frame's trip is only a guess */

static Node *bucket_of(Pump *pump, const uint8_t *name) {
    return &pump->names[pump->hash(name, NAME_BYTES, 0) % BUCKETS];
}

static Connection *named(Pump *pump, const uint8_t *name) {
    Node *bucket = bucket_of(pump, name);
    EACH(node, bucket) {
        Connection *connection = OWNER(node, Connection, named);
        if (!memcmp(connection->name, name, NAME_BYTES)) return connection;
    }
    return NULL;
}

Connection *connection_of(Pump *pump, uint64_t handle) {
    uint32_t place = (uint32_t)handle;
    Connection *connection = place < pump->connection_room ? pump->connections[place] : NULL;
    return connection && connection->handle == handle && !connection->dead ? connection : NULL;
}

static Connection *create(Pump *pump, const uint8_t *name) {
    while (pump->vacant < pump->connection_room && pump->connections[pump->vacant]) pump->vacant++;
    if (pump->vacant == pump->connection_room) {
        pump->connection_room = 2 * pump->connection_room + 64;
        pump->connections = resize(pump->connections, pump->connection_room * sizeof(Connection *));
        for (uint32_t i = pump->vacant; i < pump->connection_room; i++) pump->connections[i] = NULL;
    }
    Connection *connection = pump->connections[pump->vacant] = zeroed(sizeof(Connection));
    Node *nodes[] = {&connection->named, &connection->readable, &connection->writable,
                     &connection->lazy,  &connection->out,      &connection->sends,
                     &connection->relayed};
    for (size_t i = 0; i < sizeof nodes / sizeof *nodes; i++) list_init(nodes[i]);
    memcpy(connection->name, name, NAME_BYTES);
    pump->connection_serial += 2; /* odd, so that no handle is a small number */
    connection->handle = (uint64_t)(pump->connection_serial | 1) << 32 | pump->vacant;
    connection->fd = -1;
    connection->wake_bytes = 1;
    connection->heard_s = connection->moved_s = connection->prodded_s = clock_s(pump);
    list_put(bucket_of(pump, name), &connection->named);
    return connection;
}

static void announce(Pump *pump, const Connection *connection, int kind, int cause) {
    Event event = {.subject = connection->handle, .kind = kind, .cause = cause};
    memcpy(event.name, connection->name, NAME_BYTES);
    post(pump, event);
}

Connection *connection_to(Pump *pump, const uint8_t *lane) {
    uint8_t name[NAME_BYTES] = {0};
    memcpy(name, lane, LANE_BYTES);
    Connection *connection = named(pump, name);
    if (!connection) announce(pump, connection = create(pump, name), DIAL, 0);
    return connection;
}

/* Room at the end of what is to be written. */
uint8_t *connection_append(Pump *pump, Connection *connection, size_t length) {
    if (list_empty(&connection->out)) {
        connection->moved_s = clock_s(pump);
    } else if (connection->fd >= 0) {
        Buffer *last = OWNER(connection->out.previous, Buffer, node);
        if (!last->passing && !last->lender && last->length + length <= (size_t)1 << last->size_class)
            return last->bytes + (last->length += length) - length;
    }
    Buffer *buffer = buffer_take(pump, length);
    list_put(&connection->out, &buffer->node);
    return buffer->bytes;
}

static void destroy(Pump *pump, Connection *connection) {
    EACH(node, &connection->out) {
        Buffer *buffer = OWNER(node, Buffer, node);
        if (buffer->passing) frame_return(pump, buffer->bytes, CUT);
        buffer_give(pump, buffer);
    }
    EACH(node, &connection->relayed) {
        frame_return(pump, OWNER(node, Buffer, node)->bytes, CUT);
        buffer_give(pump, OWNER(node, Buffer, node));
    }
    buffer_give(pump, connection->unfinished);
    if (connection->fd >= 0) {
        epoll_ctl(pump->epoll, EPOLL_CTL_DEL, connection->fd, NULL);
        close(connection->fd);
    }
    uint32_t place = (uint32_t)connection->handle;
    pump->connections[place] = NULL;
    pump->vacant = LESSER(pump->vacant, place);
    free(connection);
}

/* Queues whatever work it has for a thread. A dead one goes once no thread uses it. */
void connection_review(Pump *pump, Connection *connection) {
    if (connection->dead) {
        if (!connection->reading && !connection->writing) destroy(pump, connection);
        return;
    }
    if (connection->can_read && !connection->reading && list_empty(&connection->readable))
        list_put(&pump->readable, &connection->readable);
    bool lazy = !list_empty(&connection->lazy) && connection->reading;
    bool has_output = !list_empty(&connection->out) || !list_empty(&connection->sends);
    if (has_output && !lazy && connection->can_write && !connection->writing &&
        list_empty(&connection->writable))
        list_put(&pump->writable, &connection->writable);
}

static bool read_info(const Connection *connection, struct tcp_info *info) {
    socklen_t size = sizeof *info;
    return connection->fd >= 0 && !getsockopt(connection->fd, IPPROTO_TCP, TCP_INFO, info, &size);
}

/* Whether TCP may well repeat the last packet of a frame that takes this long, or as long as the one
 * before did. It does so after twice its own mean of round trips, which follows a queue only slowly.
 */
bool connection_would_probe(const Connection *connection, double trip_s) {
    struct tcp_info info = {0};
    if (!read_info(connection, &info)) return false;
    return !connection->trip_s || fmax(trip_s, connection->trip_s) > PROBED_TRIPS * info.tcpi_rtt / 1e6;
}

/* Whether TCP has had to repeat a packet since this was last asked. It also notes the window. */
bool connection_has_lost(Connection *connection) {
    /* TCP also repeats a tail whose receiver is only late, which then reports the duplicate. */
    struct tcp_info info = {0};
    if (read_info(connection, &info)) {
        connection->repeats = info.tcpi_total_retrans - info.tcpi_dsack_dups;
        int64_t offered_bytes = info.tcpi_snd_wnd ? info.tcpi_snd_wnd : UINT32_MAX; /* 0 before Linux 5.4 */
        connection->window_bytes = LESSER((int64_t)info.tcpi_snd_cwnd * info.tcpi_snd_mss, offered_bytes);
    }
    uint32_t known = connection->known_repeats;
    return (int32_t)((connection->known_repeats = connection->repeats) - known) > 0;
}

/* Whether the far end's kernel is known to have all that was written. */
bool connection_has_delivered(const Connection *connection) {
    int unacknowledged;
    return connection->fd >= 0 && list_empty(&connection->out) &&
           !ioctl(connection->fd, TIOCOUTQ, &unacknowledged) && !unacknowledged;
}

/* TCP finds a lost tail within a round trip if anything follows it, and otherwise by a timeout. */
void connection_prod(Pump *pump, Connection *connection) {
    connection->prodded_s = clock_s(pump);
    if (!list_empty(&connection->out)) return;
    frame_seal(pump, (Header){.kind = PROD}, connection_append(pump, connection, sizeof(Header)));
    connection_review(pump, connection);
}

void connection_break(Pump *pump, Connection *connection, int cause) {
    if (connection->dead) return;
    connection->dead = true;
    list_remove(&connection->named);
    list_remove(&connection->readable);
    list_remove(&connection->writable);
    list_remove(&connection->lazy);
    announce(pump, connection, BROKEN, cause);
    EACH(place, &pump->runs) {
        Run *run = OWNER(place, Run, in_pump);
        EACH(node, &run->unanswered) {
            Task *task = OWNER(node, Task, unanswered);
            if (task->connection == connection && task->stage != BUSY) send_miss(pump, task, CUT);
        }
    }
    connection_review(pump, connection);
}

/* Takes the next bytes of the stream, without the lock. Returns an errno, if it cannot go on. */
static int consume(Pump *pump, Connection *connection, const uint8_t *bytes, size_t length,
                   double arrived_s) {
    for (;;) {
        Buffer *part = connection->unfinished;
        if (part) {
            size_t count = LESSER(length, part->length - part->written);
            memcpy(part->bytes + part->written, bytes, count);
            part->written += count, bytes += count, length -= count;
            if (part->written < part->length) return 0;
        } else if (!length) {
            return 0;
        }
        const uint8_t *start = part ? part->bytes : bytes;
        size_t have = part ? part->written : length;
        size_t size = have < sizeof(Header) ? sizeof(Header) : frame_size(pump, start);
        if (!size) return EBADMSG;
        if (have >= size) {
            connection->frame_bytes = size;
            frame_receive(pump, connection, start, arrived_s);
        }
        if (have >= size && !part) {
            bytes += size, length -= size;
            continue;
        }
        lock(pump);
        Buffer *next = connection->unfinished = have < size ? buffer_try(pump, size) : NULL;
        if (next && part) memcpy(next->bytes, start, next->written = have);
        buffer_give(pump, part);
        unlock(pump);
        if (have < size && !next) return ENOMEM;
    }
}

static void wake_for_the_rest(const Pump *pump, Connection *connection) {
    const Buffer *part = connection->unfinished;
    int64_t rest = part ? (int64_t)(part->length - part->written) : 0;
    bool waits = rest >= pump->limits.least_wake_bytes || (rest && connection->wake_bytes > 1);
    int bytes = waits ? (int)LESSER(rest, pump->limits.most_wake_bytes) : 1;
    if (bytes != connection->wake_bytes)
        setsockopt(connection->fd, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
    connection->wake_bytes = bytes;
}

static void finish_reading(Pump *pump, Connection *connection, int cause) {
    if (cause) connection_break(pump, connection, cause);
    if (!connection->dead) connection_review(pump, connection);
    connection->reading = false;
    if (connection->dead) connection_review(pump, connection);
    else if (connection->can_read) list_put(&pump->readable, &connection->readable);
}

/* Whether a whole large frame is likely to be there. Its bytes then stay in the socket until it has
 * been answered, so that the answer's packet is TCP's acknowledgement too.
 */
static bool should_peek(const Pump *pump, const Connection *connection) {
    return pump->wide_runs && !connection->unfinished && connection->frame_bytes <= SCRATCH_BYTES &&
           (int64_t)connection->frame_bytes >= pump->limits.peeked_bytes;
}

/* Called without the lock. Returns an errno. */
static int answer_and_discard(Pump *pump, Connection *connection, uint8_t *scratch, size_t count) {
    lock(pump);
    if (!list_empty(&connection->writable)) connection_write(pump, connection);
    unlock(pump);
    return recv(connection->fd, scratch, count, MSG_TRUNC | MSG_DONTWAIT) == (ssize_t)count ? 0 : EIO;
}

void connection_read(Pump *pump, Connection *connection, uint8_t *scratch) {
    list_remove(&connection->readable);
    connection->reading = true;
    connection->can_read = false; /* first, so that an event during the read is not lost */
    Buffer *part = connection->unfinished;
    size_t rest = part ? part->length - part->written : 0;
    /* After a large frame another is likely, and should be read straight into its own buffer. */
    size_t ahead = part && part->length > SCRATCH_BYTES ? sizeof(Header) : SCRATCH_BYTES;
    bool peeks = should_peek(pump, connection);
    unlock_for(pump, rest);
    struct iovec parts[] = {{part ? part->bytes + part->written : NULL, rest}, {scratch, ahead}};
    _Alignas(struct cmsghdr) char notes[CMSG_SPACE(sizeof(struct timespec))];
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2, .msg_control = notes,
                             .msg_controllen = sizeof notes};
    ssize_t got = recvmsg(connection->fd, &message, MSG_DONTWAIT | (peeks ? MSG_PEEK : 0));
    int cause = !got ? ECONNRESET : got < 0 && errno != EAGAIN ? errno : 0;
    size_t count = got > 0 ? (size_t)got : 0, filled = LESSER(count, rest);
    if (part) part->written += filled;
    double age_s = count ? arrival_age_s(&message) : 0, arrived_s = clock_s(pump) - age_s;
    if (count) cause = consume(pump, connection, scratch, count - filled, arrived_s);
    if (count && peeks && !cause) cause = answer_and_discard(pump, connection, scratch, count);
    if (count < rest + ahead) wake_for_the_rest(pump, connection);
    lock(pump);
    connection->can_read |= count == rest + ahead || (count && connection->hung_up);
    finish_reading(pump, connection, cause);
}

static void flush(Pump *pump, Connection *connection) {
    struct iovec parts[MAX_PARTS];
    struct msghdr message = {.msg_iov = parts};
    size_t length = 0;
    EACH(node, &connection->out) {
        Buffer *buffer = OWNER(node, Buffer, node);
        size_t rest = buffer->length - buffer->written;
        parts[message.msg_iovlen++] = (struct iovec){buffer->bytes + buffer->written, rest};
        length += rest;
        if (message.msg_iovlen == MAX_PARTS) break;
    }
    unlock_for(pump, length);
    ssize_t sent = sendmsg(connection->fd, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    int cause = sent < 0 && errno != EAGAIN ? errno : 0;
    lock(pump);
    size_t count = sent > 0 ? (size_t)sent : 0;
    connection->can_write |= count == length;
    if (count) connection->moved_s = clock_s(pump);
    while (count) {
        Buffer *buffer = OWNER(connection->out.next, Buffer, node);
        size_t taken = LESSER(count, buffer->length - buffer->written);
        count -= taken;
        if ((buffer->written += taken) == buffer->length) buffer_give(pump, buffer);
    }
    if (cause) connection_break(pump, connection, cause);
}

void connection_write(Pump *pump, Connection *connection) {
    list_remove(&connection->writable);
    list_remove(&connection->lazy);
    connection->writing = true;
    if (connection->out.next == connection->out.previous) send_build(pump, connection);
    if (!connection->dead && !list_empty(&connection->out)) {
        connection->can_write = false;
        if (connection->fd >= 0) flush(pump, connection);
        else announce(pump, connection, OUTPUT, 0);
    }
    if (connection->owes_tail && !connection->dead && list_empty(&connection->out)) {
        connection->owes_tail = false;
        if (list_empty(&connection->sends)) connection_prod(pump, connection);
    }
    connection->writing = false;
    connection_review(pump, connection);
}

uint64_t pump_attach(Pump *pump, const uint8_t *name, int fd, const uint8_t *greeting, int size) {
    if (fd >= 0) fcntl(fd, F_SETFL, O_NONBLOCK); /* `splice` has no flag for that */
    lock(pump);
    Connection *connection = named(pump, name);
    if (connection && connection->attached) connection_break(pump, connection, ECONNABORTED);
    if (!(connection = named(pump, name))) connection = create(pump, name);
    if (size) {
        Buffer *first = buffer_take(pump, (size_t)size);
        memcpy(first->bytes, greeting, (size_t)size);
        list_put(connection->out.next, &first->node);
    }
    uint64_t handle = connection->handle;
    connection->fd = fd;
    connection->attached = true;
    connection->can_write = fd < 0;
    struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, {.u64 = handle}};
    if (fd >= 0 && epoll_ctl(pump->epoll, EPOLL_CTL_ADD, fd, &event))
        connection_break(pump, connection, errno);
    else connection_review(pump, connection);
    unlock_and_wake(pump);
    return handle;
}

void pump_open(Pump *pump, const uint8_t *lane, int prod) {
    lock(pump);
    Connection *connection = connection_to(pump, lane);
    if (prod) connection_prod(pump, connection);
    unlock_and_wake(pump);
}

double pump_silent_s(Pump *pump, const uint8_t *lane) {
    uint8_t name[NAME_BYTES] = {0};
    memcpy(name, lane, LANE_BYTES);
    lock(pump);
    Connection *connection = named(pump, name);
    bool owes = connection && !list_empty(&connection->out);
    EACH(place, &pump->runs) {
        EACH(node, &OWNER(place, Run, in_pump)->unanswered)
            owes |= connection && OWNER(node, Task, unanswered)->connection == connection;
    }
    double silent_s = owes ? clock_s(pump) - connection->heard_s : INFINITY;
    unlock(pump);
    return silent_s;
}

void pump_reset(Pump *pump, const uint8_t *name, int cause) {
    lock(pump);
    Connection *connection = named(pump, name);
    if (connection) connection_break(pump, connection, cause);
    unlock_and_wake(pump);
}

void pump_push(Pump *pump, uint64_t handle, const uint8_t *bytes, int64_t length) {
    lock(pump);
    Connection *connection = connection_of(pump, handle);
    if (connection && connection->fd < 0) {
        connection->reading = true;
        unlock(pump);
        int cause = consume(pump, connection, bytes, (size_t)length, clock_s(pump));
        lock(pump);
        finish_reading(pump, connection, cause);
    }
    unlock_and_wake(pump);
}

int64_t pump_pull(Pump *pump, uint64_t handle, uint8_t *bytes, int64_t most) {
    size_t count = 0;
    lock(pump);
    Connection *connection = connection_of(pump, handle);
    if (connection && connection->fd < 0 && !list_empty(&connection->out)) {
        Buffer *buffer = OWNER(connection->out.next, Buffer, node);
        count = LESSER((size_t)most, buffer->length - buffer->written);
        memcpy(bytes, buffer->bytes + buffer->written, count);
        if ((buffer->written += count) == buffer->length) buffer_give(pump, buffer);
        connection->moved_s = clock_s(pump);
        connection->can_write = list_empty(&connection->out);
        connection_review(pump, connection);
    }
    unlock_and_wake(pump);
    return (int64_t)count;
}
