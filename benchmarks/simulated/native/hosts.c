/* Joins each host's pump to its connections. This and payloads.c are all that see inside it. */
#include "simulator.h"

#include <errno.h>

typedef struct {
    Pump *pump;
    double epoch_s, drift, due_s, wake_s;
    uint32_t *pipes; /* by the low half of a connection's handle */
    size_t room;
    uint32_t timer;
    int seen; /* of the events that wait for Python */
    bool rung;
} Host;

enum { LEAST_PACKED_BYTES = 1024 }; /* as in the real codec */

uint8_t frame_room[2 * MAX_FRAME_BYTES];
static Host *hosts;
static int host_count;
static double packed_ratio;

void hosts_reset(int count) {
    for (int i = 0; i < host_count; i++) free(hosts[i].pipes);
    free(hosts);
    packed_ratio = 1;
    hosts = zeroed((size_t)(host_count = count) * sizeof(Host));
}

/* From now on, every frame that is packed shrinks to this share of its size. At 1, all are noise. */
API void sim_pack_to(double ratio) { packed_ratio = ratio; }

#pragma GCC diagnostic ignored "-Wunused-parameter"

static void *no_packer(int variant) { return &packed_ratio; }

static size_t shrink(void *packer, int kind, size_t offset, const uint8_t *payload, size_t length, uint8_t *code) {
    return packed_ratio < 1 && length >= LEAST_PACKED_BYTES ? (size_t)((double)length * packed_ratio) : 0;
}

static bool expand(void *packer, const uint8_t *code, size_t size, uint8_t *payload, size_t length) {
    return memcpy(payload, PAYLOAD_MARK, sizeof PAYLOAD_MARK);
}

API void sim_host(uint32_t index, Pump *pump, double epoch_s, double drift) {
    pump->codec.create = no_packer, pump->codec.encode = shrink, pump->codec.decode = expand;
    pump->limits.spare_bytes = 0; /* all hosts share the spare rooms */
    hosts[index] = (Host){.pump = pump, .epoch_s = epoch_s, .drift = drift, .due_s = INFINITY, .wake_s = INFINITY};
}

Pump *host_pump(uint32_t index) { return hosts[index].pump; }

Pump *host_enter(uint32_t index) {
    Host *host = &hosts[index];
    host->pump->now_s = host->epoch_s + all.now_s * host->drift;
    return host->pump;
}

/* Sets the pump's clock, before Python calls it. */
API void sim_enter(uint32_t index) { host_enter(index); }

static uint64_t attach(uint32_t pipe, const uint8_t *lane) {
    Socket *socket = tcp_socket(pipe);
    Host *host = &hosts[socket->host];
    uint8_t name[NAME_BYTES] = {[LANE_BYTES] = pipe & 1};
    memcpy(name, lane, LANE_BYTES), memcpy(socket->lane, lane, LANE_BYTES);
    uint32_t place = (uint32_t)(socket->handle = pump_attach(host_enter(socket->host), name, -1, NULL, 0));
    socket->connection = connection_of(host->pump, socket->handle);
    size_t room = host->room;
    host->pipes = reserve(host->pipes, &host->room, place + 1, sizeof *host->pipes);
    while (room < host->room) host->pipes[room++] = pipe;
    uint32_t replaced = host->pipes[place];
    if (replaced != pipe && tcp_socket(replaced)->host == socket->host && (uint32_t)tcp_socket(replaced)->handle == place)
        tcp_close(replaced, ECONNRESET);
    host->pipes[place] = pipe;
    return socket->handle;
}

/* Gives a connection to its dialler's pump. The far end's gets it with the first frame. */
API uint64_t sim_attach(uint32_t pipe, const uint8_t *lane) { return attach(pipe, lane); }

const uint8_t *frame_with_head(const uint8_t *head, size_t head_size) {
    uint32_t plain_length = (uint32_t)header_of(head).checksum; /* with which a packed payload begins */
    memcpy(frame_room, head, head_size), memcpy(frame_room + head_size, &plain_length, sizeof plain_length);
    memcpy(frame_room + head_size + sizeof plain_length, PAYLOAD_MARK, sizeof PAYLOAD_MARK);
    return frame_room;
}

void host_receive(uint32_t pipe, const uint8_t *head, size_t head_size) {
    Socket *socket = tcp_socket(pipe);
    if (!socket->handle) attach(pipe, tcp_socket(pipe ^ 1)->lane);
    Pump *pump = host_enter(socket->host);
    Connection *connection = connection_of(pump, socket->handle);
    if (connection) connection->window_bytes = tcp_window_bytes(pipe); /* as TCP_INFO would tell */
    if (connection) frame_receive(pump, connection, frame_with_head(head, head_size), pump->now_s);
}

void host_prefetch(const Socket *socket) {
    const Host *host = &hosts[socket->host];
    fetch(socket->connection, sizeof(Connection));
    __builtin_prefetch(&host->pipes[(uint32_t)socket->handle]);
    __builtin_prefetch(&host->pump->connections[(uint32_t)socket->handle]);
}

/* As TCP_INFO would tell the pump. */
void host_repeat(const Socket *socket) {
    Connection *connection = socket->handle ? connection_of(hosts[socket->host].pump, socket->handle) : NULL;
    if (connection) connection->repeats++;
}

void host_lose(uint32_t pipe, int cause) {
    Socket *socket = tcp_socket(pipe);
    Connection *connection = socket->handle ? connection_of(host_enter(socket->host), socket->handle) : NULL;
    if (!connection) return;
    connection_break(hosts[socket->host].pump, connection, cause);
    schedule(all.now_s, &(Item){.kind = WAKE, .subject = socket->host});
}

/* As `pump_pull`, but it copies no payload. A socket's buffer has no limit. */
static void pull(Host *host, uint64_t handle) {
    Connection *connection = connection_of(host->pump, handle);
    if (!connection) return;
    uint32_t pipe = host->pipes[(uint32_t)handle];
    EACH(node, &connection->out) {
        Buffer *buffer = OWNER(node, Buffer, node);
        for (size_t at = 0, size; at < buffer->length && !buffer->lender; at += size) {
            Header header;
            memcpy(&header, buffer->bytes + at, sizeof header);
            size = head_bytes(&header) + header.length;
            tcp_write(pipe, buffer->bytes + at, head_bytes(&header), size);
        }
        buffer_give(host->pump, buffer);
    }
    connection->moved_s = host->pump->now_s, connection->can_write = true;
    connection_review(host->pump, connection);
    tcp_send(pipe);
}

static void hang_up(Host *host, uint64_t handle) {
    uint32_t place = (uint32_t)handle;
    if (place < host->room && tcp_socket(host->pipes[place])->handle == handle)
        tcp_close(host->pipes[place], ECONNRESET);
}

/* Does the pump's work, and leaves its other events for Python, which wakes late. */
void host_serve(uint32_t index) {
    Host *host = &hosts[index];
    Pump *pump = host_enter(index);
    double due_s;
    bool has_sprayed;
    do {
        has_sprayed = false;
        due_s = pump_advance(pump, pump->now_s);
        int kept = LESSER(host->seen, pump->event_count);
        for (int i = kept; i < pump->event_count; i++) {
            Event event = pump->events[i];
            if (event.kind == OUTPUT && !event.subject) bursts_send(index), has_sprayed = true;
            else if (event.kind == OUTPUT) pull(host, event.subject);
            else pump->events[kept++] = event;
            if (event.kind == BROKEN) hang_up(host, event.subject);
        }
        pump->event_count = host->seen = kept;
    } while (has_sprayed || !list_empty(&pump->writable) || !list_empty(&pump->working));
    if (pump->event_count && !host->rung)
        host->rung = true, schedule(all.now_s + late_s(), &(Item){.kind = BELL, .subject = index});
    /* TCP's timers are coarse, so there a wake-up that is set stands, unless its lateness cannot explain how much sooner this is. */
    double at_s = fmax((due_s - host->epoch_s) / host->drift, all.now_s + 1e-7);
    if (pump->spray ? at_s < host->due_s - 1e-6 : at_s < host->wake_s - 10 * all.jitter_s - 1e-6)
        schedule(host->wake_s = noticed_s(index, host->due_s = at_s), &(Item){.kind = WAKE, .subject = index, .seq = ++host->timer});
}

void host_wake(const Item *item) {
    if (item->seq == hosts[item->subject].timer) hosts[item->subject].due_s = hosts[item->subject].wake_s = INFINITY;
    host_serve(item->subject);
}

/* After Python has called the pump. It has `answered` the bell if it took the events. */
API void sim_serve(uint32_t index, int answered) {
    if (answered) hosts[index].rung = false;
    hosts[index].seen = 0;
    host_serve(index);
}
