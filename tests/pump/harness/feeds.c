/* Both ends of feeds, with threads: a pump shuffles an input into an output while they are copied.
 *
 *     feeds SEED ROUNDS
 *
 * Lists overflow, runs start again, and copies are cancelled. Memory is freed as early as it may be.
 * Every other round's feeds are noise, and have no rank behind them.
 */
#include "common.h"

#include "../../client/buffers/native/feeder.c"

#include <poll.h>

enum { PIECES = 64, MOST_ROOM = 3 * PIECES, PATIENCE_MS = 60000 };

static Pump *pump;
static Net *net;
static int64_t exact, overflowed, cancelled;

static Run *start(Program *program, const int64_t *buffers, uint32_t serial) {
    Start how = {.step = serial, .flags = FED, .speed = 1, .limit_s = INFINITY, .buffers = buffers};
    Run *run = pump_start(pump, program, net, &how, serial, NULL);
    CHECK(run);
    return run;
}

static void await(uint32_t serial) {
    for (Event event;;) {
        CHECK(poll(&(struct pollfd){pump_doorbell(pump), POLLIN, 0}, 1, PATIENCE_MS) == 1);
        if (pump_events(pump, &event, 1) && event.kind == WHOLE && event.subject == serial) return;
    }
}

static void play(uint32_t serial) {
    int piece = 1 + below(20000), turn = below(PIECES);
    size_t size = (size_t)(PIECES * piece), room = sizeof(Feed) + sizeof(Piece) * (size_t)below(MOST_ROOM);
    Row rows[PIECES];
    for (int i = 0; i < PIECES; i++) {
        rows[i] = blank_row(COPY, piece);
        rows[i].source = (i * 7 + turn) % PIECES * piece, rows[i].target = (PIECES + i) * piece;
    }
    int64_t cut = below((int)size), length = (int64_t)size;
    Segment segments[] = {{0, 0, cut}, {0, cut, length - cut}, {1, 0, length}};
    Program *program = pump_program(rows, PIECES, segments, 3, NULL, 0, NULL, 0, 2, (Arithmetic){.ranks = 1});
    uint8_t *data = malloc(size), *out = malloc(size), *twins[] = {calloc(size, 1), malloc(size)};
    Feed *feeds[] = {malloc(room), malloc(room)};
    int64_t buffers[12] = {(intptr_t)twins[0], length, (intptr_t)twins[1], length,
                           (intptr_t)feeds[0], (int64_t)room, [10] = (intptr_t)feeds[1], (int64_t)room};
    scramble(data, size);
    if (serial % 4) {
        for (int i = 0; i < 2; i++) scramble((uint8_t *)feeds[i], room);
        if (one_in(2)) feeds[0]->listed = feeds[0]->overflowed = feeds[0]->whole = feeds[1]->overflowed = 0;
        Run *run = start(program, buffers, serial);
        poll(NULL, 0, below(2));
        pump_stop(pump, run, NULL, 0);
    } else {
        Feeder *in = feeder_new(feeds[0], (int64_t)room, twins[0], data, length, true, 4096, 1e-4);
        Feeder *back = feeder_new(feeds[1], (int64_t)room, out, twins[1], length, false, 4096, 1e-4);
        if (one_in(3)) pump_stop(pump, start(program, buffers, serial + 1), NULL, 0);
        bool early = one_in(2), doomed = one_in(4);
        if (early) feeder_start(in);
        Run *run = start(program, buffers, serial);
        feeder_start(in), feeder_start(back);
        if (!doomed) await(serial);
        feeder_stop(in, doomed);
        bool complete = feeder_stop(back, doomed);
        CHECK(doomed ? !complete : complete == (room >= sizeof(Feed) + PIECES * sizeof(Piece)));
        for (int i = 0; i < PIECES && !doomed; i++)
            CHECK(!memcmp((complete ? out : twins[1]) + i * piece, data + rows[i].source, (size_t)piece));
        *(doomed ? &cancelled : complete ? &exact : &overflowed) += 1;
        free(data), free(out), data = out = NULL;
        pump_stop(pump, run, NULL, 0);
        feeder_free(in), feeder_free(back);
    }
    free(data), free(out);
    for (int i = 0; i < 2; i++) free(twins[i]), free(feeds[i]);
    pump_program_free(program);
}

int main(int count, char **arguments) {
    CHECK(count == 3);
    state = strtoull(arguments[1], NULL, 10);
    CHECK((pump = pump_new(hash, 5, 2, limits_with(0))));
    net = pump_net(pump, 0, 0, &policy);
    pump_group(pump, 0, 0, 0, 0);
    for (int round = 0; round < atoi(arguments[2]); round++) play(2 * (uint32_t)round);
    pump_free(pump);
    printf("{\"exact\": %lld, \"overflowed\": %lld, \"cancelled\": %lld}\n", (long long)exact,
           (long long)overflowed, (long long)cancelled);
}
