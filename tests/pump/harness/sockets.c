/* A pump with threads sends datagrams to itself on real sockets, which are small enough to drop some.
 *
 *     sockets SEED STEPS
 *
 * Some pumps use TCP instead, behind a narrow window, so that overdue frames leave in bursts.
 * Noise comes to the same port, some of it with the ticket. Buffers are freed the moment that a run has
 * stopped. A step that is left to finish must be exact.
 */
#include "common.h"
#include "datagrams.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <poll.h>
#include <time.h>
#include <unistd.h>

enum { DOORS = 2, SOURCES = 4, LANES = 3, MAX_FRAMES = 24, STEPS_A_PUMP = 5, PATIENCE_S = 60 };

static const uint64_t ticket = 0x1122334455667788u;
static struct sockaddr_in home;
static int32_t doors[DOORS], sources[SOURCES];
static Pump *pump;
static Net *net;
static long long exact, stopped, noise;

static void set(int fd, int level, int option, int value) { CHECK(!setsockopt(fd, level, option, &value, sizeof value)); }

static void connect_lane(const uint8_t *lane) {
    struct sockaddr_in place = {.sin_family = AF_INET, .sin_addr = home.sin_addr};
    int listener = socket(AF_INET, SOCK_STREAM, 0), ends[] = {socket(AF_INET, SOCK_STREAM, 0), -1};
    CHECK(!bind(listener, (struct sockaddr *)&place, sizeof place) && !listen(listener, 1));
    getsockname(listener, (struct sockaddr *)&place, &(socklen_t){sizeof place});
    set(ends[0], SOL_SOCKET, SO_SNDBUF, 1 << (16 + below(4)));
    CHECK(!connect(ends[0], (struct sockaddr *)&place, sizeof place));
    ends[1] = accept(listener, NULL, NULL);
    close(listener);
    for (uint8_t far = 0; far < 2; far++) {
        uint8_t name[NAME_BYTES] = {[LANE_BYTES] = far};
        memcpy(name, lane, LANE_BYTES);
        set(ends[far], IPPROTO_TCP, TCP_NODELAY, 1), set(ends[far], SOL_SOCKET, SO_TIMESTAMPNS, 1);
        pump_attach(pump, name, ends[far], NULL, 0);
    }
}

static void open_pump(int turn) {
    static const int32_t sizes[] = {1472, 8972, 65000};
    home = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    for (int i = 0; i < DOORS; i++) {
        set(doors[i] = socket(AF_INET, SOCK_DGRAM, 0), SOL_SOCKET, SO_RCVBUF, 200 << 10);
        set(doors[i], SOL_SOCKET, SO_TIMESTAMPNS, 1), set(doors[i], IPPROTO_IP, IP_PKTINFO, 1);
        set(doors[i], SOL_UDP, UDP_GRO, turn % 2);
        if (i) set(doors[0], SOL_SOCKET, SO_REUSEPORT, 1), set(doors[i], SOL_SOCKET, SO_REUSEPORT, 1);
        CHECK(!bind(doors[i], (struct sockaddr *)&home, sizeof home));
        getsockname(doors[i], (struct sockaddr *)&home, &(socklen_t){sizeof home});
    }
    for (int i = 0; i < SOURCES; i++) sources[i] = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK((pump = pump_new(hash, 5, 4, limits_with(1 << 20))));
    CHECK(pump_carry(pump, ticket, doors, DOORS, sources, SOURCES, turn % 4 != 2));
    uint16_t port = ntohs(home.sin_port);
    CHECK(pump_spray(pump, &(Spraying){any(), sizes[turn % (int)COUNT(sizes)], 65000, SOURCES, port, 0, 0}));
    net = pump_net(pump, 2, 1, &policy);
    bool sprays = turn % 5 < 3;
    CHECK(pump_net_spray(pump, net, sprays) == sprays);
    for (uint8_t i = 0; i < LANES; i++) {
        uint8_t lane[LANE_BYTES] = {127, 0, 0, 1, 127, 0, 0, 1, (uint8_t)port, (uint8_t)(port >> 8), i};
        CHECK(pump_path(pump, net, 0, (int32_t[]){0}, 1, lane, 1, 1e-6, 1e9) == i);
        if (!sprays) connect_lane(lane);
    }
    pump_group(pump, 1, 0, 0, 0);
}

static void close_pump(void) {
    pump_free(pump);
    for (int i = 0; i < DOORS; i++) close(doors[i]);
    for (int i = 0; i < SOURCES; i++) close(sources[i]);
}

static void make_noise(void) {
    uint64_t words[400];
    for (size_t i = 0; i < COUNT(words); i++) words[i] = i || one_in(4) ? any() : ticket;
    size_t length = (size_t)below(one_in(2) ? 100 : sizeof words);
    noise += sendto(sources[0], words, length, 0, (struct sockaddr *)&home, sizeof home) >= 0;
}

static void step(uint32_t number) {
    static const int lengths[] = {8, 1000, 20000, 60000, 60000, 200000};
    int frames = 1 + below(MAX_FRAMES), length = lengths[below(COUNT(lengths))];
    int64_t size = (int64_t)frames * length;
    Row rows[2 * MAX_FRAMES];
    int32_t paths[MAX_FRAMES];
    for (int i = 0; i < 2 * frames; i++) {
        rows[i] = blank_row(i < frames ? SEND : RECEIVE, length);
        rows[i].peer = 0, rows[i].source = rows[i].key = i % frames * length;
        if (i < frames) paths[i] = below(LANES);
        else rows[i].target = size + rows[i].key;
    }
    uint64_t *data = malloc((size_t)size), *out = calloc((size_t)size, 1);
    for (int i = 0; i < size / 8; i++) data[i] = any();
    Segment segments[] = {{0, 0, size}, {1, 0, size}};
    Program *program = pump_program(rows, 2 * frames, segments, 2, NULL, 0, NULL, 0, 2, (Arithmetic){NO_SUM, SUM, 1, 0, 0});
    int64_t buffers[] = {(intptr_t)data, size, (intptr_t)out, size};
    static const float shares[] = {1e6f, 1e6f}, windows[] = {1e5f, 1e5f};
    Start how = {1, number, 7, 0, one_in(4) ? SHORT : WIDE, 1, 100, INFINITY, {paths, shares, windows, NULL, 0.002}, buffers, {NULL, 1}};
    Run *run = pump_start(pump, program, net, &how, number, NULL);
    CHECK(run);
    bool whole = false, doomed = one_in(3);
    for (time_t since = time(NULL); !whole && !(doomed && one_in(2)); make_noise()) {
        Event event;
        poll(&(struct pollfd){.fd = pump_doorbell(pump), .events = POLLIN}, 1, !doomed);
        while (pump_events(pump, &event, 1)) whole |= event.kind == WHOLE && event.subject == number;
        CHECK(time(NULL) < since + PATIENCE_S);
    }
    pump_stop(pump, run, NULL, 1);
    CHECK(!whole || !memcmp(data, out, (size_t)size));
    *(whole ? &exact : &stopped) += 1;
    free(data), free(out), pump_program_free(program);
}

int main(int count, char **arguments) {
    CHECK(count == 3);
    state = strtoull(arguments[1], NULL, 10);
    for (int turn = 0; turn < atoi(arguments[2]) / STEPS_A_PUMP; turn++) {
        open_pump(turn);
        for (uint32_t number = 1; number <= STEPS_A_PUMP; number++) step(number);
        close_pump();
    }
    printf("{\"exact\": %lld, \"stopped\": %lld, \"noise\": %lld}\n", exact, stopped, noise);
}
