/* Pumps with threads, while their connections are reset and their runs stopped or rerouted.
 *
 *     stress SEED STEPS
 *
 * They use TCP, or with -DDATAGRAMS the bad network of wires.h.
 *
 * Each step is an all-to-all or a sum, or is tied: a hub then copies or adds its frames.
 * Buffers are freed the moment that a run has stopped, so that
 * a sanitizer sees any later touch. A step that is left to finish must be exact.
 */
#include "common.h"
#include "wires.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <time.h>
#include <unistd.h>

enum { HOSTS = 3, HUB = HOSTS, GROUPS = 2, WAYS = 4, MAX_FRAMES = 6, PATIENCE_S = 60 };
enum { MAX_ROWS = 3 * HOSTS * MAX_FRAMES };

typedef struct {
    Row rows[MAX_ROWS];
    Order orders[MAX_ROWS];
    Segment segments[2];
    int32_t paths[MAX_ROWS];
    Tie ties[MAX_ROWS];
    Span spans[2 * MAX_ROWS];
    int sends;
    Program *program;
    Run *run;
    uint8_t *data, *out;
    bool started, whole;
    int looks;
} Part;

typedef struct {
    uint64_t number;
    int frames, length, flags;
    bool sums, tied, doomed, packs;
    time_t since;
    Part parts[HOSTS];
} Step;

static Pump *pumps[HOSTS + 1];
static Net *nets[HOSTS];
static Step steps[GROUPS];
static int listener;
static const float narrow[HOSTS] = {1 << 16, 1 << 16, 1 << 16}, wide[HOSTS] = {1e9f, 1e9f, 1e9f};
static const float shares[HOSTS] = {1e6f, 1e8f, 1e9f};
static int32_t spares[HOSTS * SPARES];
static int64_t exact, stopped, resends, packed;

static uint32_t serial_of(int group) { return (uint32_t)(steps[group].number * GROUPS) + (uint32_t)group; }

/* A lane is a host and a stripe. To each host there are two direct ways, one through the third,
 * and one through the hub.
 */
static void lay_paths(int host) {
    for (int peer = 0; peer < HOSTS; peer++) {
        for (int way = 0; way < WAYS; way++) {
            int relay = way == WAYS - 1 ? HUB : peer == host ? host : HOSTS - host - peer, hops = way < 2 ? 1 : 2;
            uint8_t lanes[2][LANE_BYTES] = {{(uint8_t)(way < 2 ? peer : relay), way == 1}, {(uint8_t)peer}};
            int32_t links[] = {lanes[0][0] % HOSTS, peer};
            int path = pump_path(pumps[host], nets[host], peer, links, hops, lanes[0], hops, 0, 1e9);
            CHECK(path == peer * WAYS + way);
        }
        for (int i = 0; i < SPARES; i++) spares[peer * SPARES + i] = i < WAYS ? peer * WAYS + i : -1;
    }
}

static void give_ends(int host, int peer) {
    int32_t direct[] = {peer * WAYS, peer * WAYS + 1};
    CHECK(pump_net_ends(pumps[host], nets[host], peer, direct, below(3), peer % 2));
}

static Route any_route(const Part *part) {
    return (Route){part->paths, shares, one_in(2) ? narrow : wide, one_in(3) || DATAGRAMS ? NULL : spares, 0.002};
}

static Packing any_packing(void) {
    static const uint8_t all[HOSTS] = {1, 1, 1}, some[HOSTS] = {0, 1, 1};
    return (Packing){one_in(5) ? NULL : one_in(3) ? some : all, one_in(2) ? 1 : 0.7};
}

static void dial(int host, const uint8_t *lane) {
    struct sockaddr_in address;
    socklen_t size = sizeof address;
    int near = socket(AF_INET, SOCK_STREAM, 0), room = 1 << (14 + below(8)), on = 1;
    getsockname(listener, (struct sockaddr *)&address, &size);
    setsockopt(near, SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
    CHECK(!connect(near, (struct sockaddr *)&address, size));
    int far = accept(listener, NULL, NULL);
    setsockopt(near, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(far, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    uint8_t name[NAME_BYTES];
    memcpy(name, lane, NAME_BYTES);
    pump_attach(pumps[host], name, near, NULL, 0);
    name[LANE_BYTES] = (uint8_t)(host + 1);
    pump_attach(pumps[lane[0]], name, far, NULL, 0);
}

/* In a step that packs, stretches with the exponent of 1 take turns with noise. */
static uint32_t element(int group, int sender, int receiver, size_t index) {
    if (steps[group].tied && !steps[group].sums) receiver = 0;
    uint32_t bits = (uint32_t)(mixed(serial_of(group) * 16u + (uint32_t)(sender * HOSTS + receiver)) + index * 2654435761u);
    return steps[group].packs && index / 30011 % 3 < 2 ? (bits & 0x807FFFFFu) | 0x3F800000u : bits;
}

static void tie(const Step *step, Part *part, int host) {
    for (int row = 0, frames = step->frames; row < part->sends; row++) {
        int peer = part->rows[row].peer, place = host > HOSTS - host - peer;
        int path = part->paths[row] = peer * WAYS + WAYS - 1;
        bool leads = row >= frames, shares_hub = !step->sums && !leads;
        part->ties[row] = (Tie){0, path, shares_hub ? row + frames : row, !step->sums && leads ? row - frames : -1,
                                shares_hub, shares_hub, 2 * row, 2, 0};
        part->spans[2 * row] = (Span){2 * peer + place, 1}, part->spans[2 * row + 1] = (Span){2 * peer, 2};
    }
    CHECK(pump_program_ties(part->program, part->ties, part->spans, 2 * part->sends));
}

/* A sum folds each peer's frame into the last fold's. An all-to-all copies its own block. */
static void compile(const Step *step, Part *part, int host) {
    int64_t length = step->length, block = length * step->frames, out = HOSTS * block;
    int count = 0, order_count = 0, frames = step->frames;
    for (int kind = SEND; kind <= RECEIVE; kind++) {
        for (int peer = 0; peer < HOSTS; peer++) {
            for (int frame = 0; peer != host && frame < frames; frame++, count++) {
                Row *row = &part->rows[count];
                *row = blank_row(kind, step->length);
                row->peer = peer, row->key = frame, row->source = peer * block + frame * length;
                if (kind == SEND) row->due_s = count * 1e-5, part->paths[count] = peer * WAYS + below(WAYS);
                else if (!step->sums) row->target = out + row->source;
            }
        }
    }
    int sends = part->sends = count / 2;
    for (int i = 0; i < (step->sums ? sends : frames); i++, count++) {
        Row *row = &part->rows[count];
        *row = blank_row(step->sums ? FOLD : COPY, step->length);
        row->source = host * block + i % frames * length;
        if (!step->sums || i >= sends - frames) row->target = out + row->source;
        if (step->sums) part->orders[order_count++] = (Order){row->addend = sends + i, count};
        if (step->sums && i >= frames) part->orders[order_count++] = (Order){sends + i, count - frames};
    }
    for (int i = 2 * sends + frames; step->sums && i < count; i++)
        part->orders[order_count++] = (Order){part->rows[i].partial = i - frames, i};
    part->segments[0] = (Segment){0, 0, out}, part->segments[1] = (Segment){1, 0, out};
    Arithmetic arithmetic = {step->sums ? U32 : NO_SUM, SUM, HOSTS, 0, 0};
    part->program = pump_program(part->rows, count, part->segments, 2, part->orders, order_count, NULL, 0, 2, arithmetic);
    CHECK(part->program);
    if (step->tied && length) tie(step, part, host);
}

static void begin(int group) {
    static const int lengths[] = {0, 4, 1000, 20000, 100000, 300000};
    static const int flags[] = {0, URGENT | TINY, URGENT | TINY | SHORT, SHORT, SHORT | LAZY, WIDE, WIDE};
    Step *step = &steps[group];
    *step = (Step){step->number + 1, 1 + below(MAX_FRAMES), lengths[below(COUNT(lengths))],
                   flags[below(COUNT(flags))], one_in(2), one_in(2), one_in(3), !one_in(4), time(NULL), {}};
}

static void start(int group, int host) {
    Step *step = &steps[group];
    Part *part = &step->parts[host];
    size_t block = (size_t)step->length / 4 * (size_t)step->frames, size = 4 * HOSTS * block;
    compile(step, part, host);
    uint32_t *data = malloc(size);
    for (size_t i = 0; i < HOSTS * block; i++) data[i] = element(group, host, (int)(i / block), i % block);
    part->data = (uint8_t *)data, part->out = calloc(size, 1), part->started = true;
    int64_t buffers[] = {(intptr_t)part->data, (int64_t)size, (intptr_t)part->out, (int64_t)size};
    Start how = {(uint64_t)group, step->number, 7, (uint32_t)host, step->flags, 0, 1, INFINITY,
                 any_route(part), buffers, any_packing()};
    CHECK((part->run = pump_start(pumps[host], part->program, nets[host], &how, serial_of(group), NULL)));
    pump_tie(pumps[host], part->run, 0.01);
}

static void stop(int group, int host) {
    Step *step = &steps[group];
    Part *part = &step->parts[host];
    Logged log[MAX_ROWS];
    Progress progress;
    pump_progress(pumps[host], part->run, &progress);
    packed += part->whole && progress.saved_received_bytes;
    resends += pump_stop(pumps[host], part->run, log, 1);
    const uint32_t *out = (const uint32_t *)(void *)part->out;
    size_t block = (size_t)step->length / 4 * (size_t)step->frames;
    for (size_t i = 0; part->whole && i < block; i++) {
        uint32_t sum = 0;
        for (int peer = 0; peer < HOSTS; peer++) {
            sum += element(group, peer, host, i);
            CHECK(step->sums || out[(size_t)peer * block + i] == element(group, peer, host, i));
        }
        CHECK(!step->sums || out[(size_t)host * block + i] == sum);
    }
    *(part->whole ? &exact : &stopped) += 1;
    free(part->data), free(part->out);
    pump_program_free(part->program);
    part->run = NULL;
}

/* Sends again what is lost, and at times what is only on its way. */
static void repair(Part *part, int host, double age_s) {
    Unanswered frames[MAX_ROWS];
    int count = pump_unanswered(pumps[host], part->run, age_s, frames, MAX_ROWS);
    for (int i = 0; i < count; i++) {
        int32_t path = frames[i].path / WAYS * WAYS + below(WAYS);
        if (one_in(4)) pump_copy(pumps[host], part->run, frames[i].row, path);
        else pump_resend(pumps[host], part->run, &frames[i].row, &path, 1);
    }
}

static void meddle(Part *part, int host) {
    Pump *pump = pumps[host], *any = pumps[one_in(3) ? HUB : host];
    uint8_t name[NAME_BYTES] = {(uint8_t)below(HOSTS + 1), (uint8_t)below(2)}, kept[MAX_ROWS];
    Progress progress;
    Route route;
    Packing packing;
    pump_halt(pump, part->run, (part->looks++ + host) % 7 < 2);
    switch (below(24)) {
    case 9: if (DATAGRAMS && one_in(8)) wires_restart(any); break;
    case 10: if (DATAGRAMS && one_in(4)) give_ends(host, below(HOSTS)), pump_greet(pump, nets[host], below(HOSTS * WAYS)); break;
    case 11: if (DATAGRAMS) pump_spray_ports(any, name, one_in(2) ? 0 : 1u << below(WIRE_PORTS) | 1); break;
    case 0: name[LANE_BYTES] = (uint8_t)below(HOSTS + 2), pump_reset(any, name, 0); break;
    case 1: repair(part, host, 0); break;
    case 12: if (DATAGRAMS) repair(part, host, 0.5); break; /* what a restart has lost beyond a relay */
    case 2: pump_pace(pump, part->run, 0, 0.1 + below(10), INFINITY); break;
    case 3: pump_relay_room(any, one_in(2) ? 1 << 17 : 1 << 24); break;
    case 4: pump_summary(pump, nets[host], (Count[HOSTS]){0}, (Sample[SAMPLES]){0}, &(Summary){0}); break;
    case 5: pump_progress(pump, part->run, &progress), pump_kept(pump, part->run, kept); break;
    case 6: pump_open(pump, name, 1); break;
    case 7: packing = any_packing(), pump_pack(pump, part->run, &packing); break;
    case 8:
        for (int i = 0; i < part->sends; i++) part->paths[i] = part->paths[i] / WAYS * WAYS + below(WAYS);
        route = any_route(part);
        CHECK(pump_route(pump, part->run, &route));
    }
}

static void serve(int host) {
    Event events[64];
    int count = pump_events(pumps[host], events, COUNT(events));
    for (Event *event = events; event < events + count; event++) {
        int group = (int)(event->subject % GROUPS);
        if (event->kind == DIAL) dial(host, event->name);
        if (event->kind == WHOLE && event->subject == serial_of(group)) steps[group].parts[host].whole = true;
    }
}

/* Returns whether the step is over. */
static bool tend(int group) {
    Step *step = &steps[group];
    int whole = 0, over = 0;
    for (int host = 0; host < HOSTS; host++) whole += step->parts[host].whole;
    for (int host = 0; host < HOSTS; host++) {
        Part *part = &step->parts[host];
        if (!part->started && one_in(3)) start(group, host);
        if (part->run && (whole == HOSTS || (step->doomed && one_in(3)))) stop(group, host);
        if (part->run) repair(part, host, INFINITY), meddle(part, host);
        over += part->started && !part->run;
    }
    CHECK(time(NULL) < step->since + PATIENCE_S);
    return over == HOSTS;
}

int main(int count, char **arguments) {
    CHECK(count == 3);
    state = strtoull(arguments[1], NULL, 10);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(!bind(listener, (struct sockaddr *)&address, sizeof address) && !listen(listener, 8));
    struct pollfd bells[HOSTS + 1];
    for (int host = 0; host <= HUB; host++) {
        CHECK((pumps[host] = pump_new(hash, 5, 4, limits_with(1 << 20))));
        give_codec(pumps[host]);
        bells[host] = (struct pollfd){.fd = pump_doorbell(pumps[host]), .events = POLLIN};
        pump_relay_room(pumps[host], host == HUB ? 1 << 24 : 0);
        if (DATAGRAMS) wires_spray(pumps[host]);
        if (host == HUB) break;
        nets[host] = pump_net(pumps[host], HOSTS, HOSTS, &policy);
        pump_net_ports(pumps[host], nets[host], (uint8_t[HOSTS]){1, 1, 1}, HOSTS);
        lay_paths(host);
        CHECK(pump_net_spray(pumps[host], nets[host], DATAGRAMS) == DATAGRAMS);
        for (int peer = 0; peer < HOSTS; peer++) give_ends(host, peer);
        for (int group = 0; group < GROUPS; group++) pump_group(pumps[host], (uint64_t)group, 0, host, (uint64_t)group % 2);
    }
    for (int group = 0; group < GROUPS; group++) begin(group);
    if (DATAGRAMS) wires_start(pumps, HOSTS + 1);
    for (int left = atoi(arguments[2]); left > 0;) {
        poll(bells, HOSTS + 1, below(2));
        for (int host = 0; host <= HUB; host++) serve(host);
        for (int group = 0; group < GROUPS; group++)
            if (tend(group)) left--, begin(group);
    }
    if (DATAGRAMS) wires_stop();
    for (int host = 0; host <= HUB; host++) pump_free(pumps[host]); /* some runs are under way */
    for (int i = 0; i < GROUPS * HOSTS; i++) {
        Part *part = &steps[i / HOSTS].parts[i % HOSTS];
        if (part->run) free(part->data), free(part->out), pump_program_free(part->program);
    }
    printf("{\"exact\": %lld, \"stopped\": %lld, \"resends\": %lld, \"packed\": %lld}\n", (long long)exact,
           (long long)stopped, (long long)resends, (long long)packed);
}
