/* A pump without threads, given tables and streams that are nearly right.
 *
 *     fuzz SEED ROUNDS
 *
 * Each round makes a program with a few absurd fields. If the pump takes it, it runs on buffers of
 * just the length that it asked for, and its frames come back to it: whole, damaged, or changed and
 * sealed again, as a peer with a bug would send them. At the end nothing may be left in flight.
 */
#include "common.h"

enum { MAX_ROWS = 12, BUFFERS = 3, SEGMENTS = 6, LINKS = 4, PATHS = 3, PLACES = 40, TURNS = 30, GROUP = 9 };

typedef struct {
    Row rows[MAX_ROWS];
    Segment segments[SEGMENTS];
    Order orders[3 * MAX_ROWS];
    Place places[PLACES];
    int row_count, order_count;
    Arithmetic arithmetic;
} Tables;

static int64_t accepted, refused, whole, forged;

static int64_t absurd(int64_t near) {
    int64_t values[] = {0, 1, -1, -2, near / 2, (int64_t)((uint64_t)near + 1), (int64_t)((uint64_t)near - 1),
                        below(16), INT32_MAX, INT32_MIN, INT64_MAX, INT64_MIN, INT64_C(1) << 56,
                        MAX_FRAME_BYTES + 1, INT64_C(0x7FF8) << 48, (int64_t)any()};
    return values[below(COUNT(values))];
}

/* Replaces one aligned field of 2, 4 or 8 bytes, on a little-endian machine by a nearby value. */
static void mutate(void *memory, size_t size) {
    size_t width = (size_t)2 << below(3);
    if (size < width) return;
    uint8_t *field = (uint8_t *)memory + (size_t)below((int)(size / width)) * width;
    int64_t value = 0;
    memcpy(&value, field, width);
    value = absurd(value);
    memcpy(field, &value, width);
}

static int by_before(const void *one, const void *other) {
    return ((const Order *)one)->before - ((const Order *)other)->before;
}

static void take(Tables *tables, int32_t *input, int taker, bool *taken) {
    int keeper = below(tables->row_count);
    const Row *row = &tables->rows[keeper];
    if ((row->kind != RECEIVE && row->kind != FOLD) || row->target >= 0 || taken[keeper]) return;
    taken[*input = keeper] = true;
    tables->orders[tables->order_count++] = (Order){keeper, taker};
}

static void turn_into_tokens(Tables *tables) {
    int64_t size = 0, side_bytes = tables->arithmetic.side_bytes = 8 * below(2);
    tables->arithmetic.row_bytes = 16 - side_bytes;
    for (int i = 0; i < SEGMENTS; i++) size += tables->segments[i].length &= -16;
    for (int i = 0; i < PLACES; i++) tables->places[i] = (Place)below((int)size / 16 * 2 + 1);
    for (int i = 0; i < tables->row_count; i++) {
        Row *row = &tables->rows[i];
        row->source = below(PLACES), row->count = below(PLACES + 1 - (int)row->source), row->target = 0;
    }
}

static void invent(Tables *tables) {
    int sends = below(4), length = 16 * (one_in(8) ? below(400) : below(5)), size = 0;
    *tables = (Tables){.row_count = 2 * sends + 1 + below(5)};
    tables->arithmetic = (Arithmetic){one_in(3) ? NO_SUM : 1 + below(F64), below(PRODUCT + 1), 1 + below(5), 0, 0};
    for (int i = 0; i < SEGMENTS; i++) {
        tables->segments[i] = (Segment){below(BUFFERS), below(50), i && one_in(4) ? 0 : 2 * length + below(99)};
        size += (int)tables->segments[i].length;
    }
    for (int i = 0; i < tables->row_count; i++) {
        int local = one_in(5) ? JOIN : tables->arithmetic.type == NO_SUM || one_in(3) ? COPY : FOLD;
        Row *row = &tables->rows[i];
        *row = blank_row(i < sends ? SEND : i < 2 * sends ? RECEIVE : local, length);
        row->key = sends ? i % sends : 0, row->due_s = i * 1e-3;
        row->count = 1 + below(2), row->stride = below(length + 1);
        int places = size - length - (int)row->stride * (row->count > 1) + 1;
        row->source = one_in(4) ? places - 1 : below(places);
        if (row->kind == COPY || one_in(2))
            row->target = one_in(4) ? places - 1 : below(places);
    }
    if (tables->arithmetic.op == SUM && !one_in(4)) turn_into_tokens(tables);
    bool taken[MAX_ROWS] = {0};
    for (int i = 0; i < tables->row_count; i++) {
        Row *row = &tables->rows[i];
        if (row->kind == FOLD || (row->kind == SEND && one_in(3))) take(tables, &row->partial, i, taken);
        if (row->kind == FOLD) take(tables, &row->addend, i, taken);
        if (row->kind > RECEIVE && i && one_in(3)) tables->orders[tables->order_count++] = (Order){below(i), i};
    }
    qsort(tables->orders, (size_t)tables->order_count, sizeof(Order), by_before);
    for (int left = below(4); left; left--) {
        switch (below(7)) {
        case 0: mutate(tables->segments, sizeof tables->segments); break;
        case 1: mutate(tables->orders, (size_t)tables->order_count * sizeof(Order)); break;
        case 2: mutate(&tables->arithmetic, sizeof tables->arithmetic); break;
        case 3: mutate(tables->places, sizeof tables->places); break;
        default: mutate(tables->rows, (size_t)tables->row_count * sizeof(Row));
        }
    }
}

static bool is_affordable(const Program *program) {
    for (int i = 0; i < BUFFERS; i++)
        if (program->extents[i] > 1 << 20) return false;
    for (int i = 0; i < program->row_count; i++)
        if (program->rows[i].length && program->rows[i].count > 1000) return false;
    return true;
}

static void push_in_pieces(Pump *pump, uint64_t handle, const uint8_t *bytes, size_t length) {
    for (size_t done = 0, count; done < length; done += count) {
        count = one_in(2) ? length - done : 1 + (size_t)below((int)(length - done));
        pump_push(pump, handle, bytes + done, (int64_t)count);
    }
}

static void forge(Pump *pump, uint64_t handle, const uint8_t *frame, size_t size) {
    Header header;
    memcpy(&header, frame, sizeof header);
    for (int left = 1 + below(3); left; left--) mutate(&header, sizeof header);
    if (one_in(3)) header.kind = (uint8_t)below(5);
    if (one_in(4)) header.packed = !header.packed;
    if (one_in(4)) header.hop = (uint16_t)below(3), header.hops = (uint16_t)below(3);
    size_t length = LESSER((size_t)header.length, (size_t)1 << 16), head = head_bytes(&header);
    uint8_t *copy = zeroed(head + length);
    memcpy(copy, frame, LESSER(size, head + length));
    if (header.hops && one_in(2)) memcpy(copy + sizeof header, &handle, sizeof handle);
    if (header.packed && one_in(2)) mutate(copy + head, LESSER(length, (size_t)8));
    if (header.kind == DATA && !header.packed) header.checksum = hash(copy + head, length, pump->seed);
    frame_seal(pump, header, copy);
    push_in_pieces(pump, handle, copy, head + length);
    free(copy);
    forged++;
}

/* Whatever a connection has to say comes back to the pump over the same one. */
static void echo(Pump *pump, uint64_t handle, bool rough) {
    static uint8_t bytes[2 * MAX_FRAME_BYTES];
    for (int turn = 0, length; turn < TURNS && (length = (int)pump_pull(pump, handle, bytes, sizeof bytes)); turn++) {
        for (size_t done = 0, size; done < (size_t)length; done += size) {
            uint8_t *frame = bytes + done;
            CHECK((size = frame_size(pump, frame)) && done + size <= (size_t)length);
            if (rough && one_in(3)) forge(pump, handle, frame, size);
            if (rough && one_in(8)) frame[below((int)size)] ^= (uint8_t)(1 << below(8));
            push_in_pieces(pump, handle, frame, rough && one_in(30) ? (size_t)below((int)size) : size);
        }
    }
}

static void replay(Pump *pump, Net *net, Program *program, uint64_t step) {
    static const float windows[LINKS] = {64, 64, 1e6f, 1e6f}, shares[LINKS] = {0, 1e4f, 1e6f, 1e9f};
    static const int32_t spares[SPARES] = {2, 0, -1, 1};
    static const uint8_t scarce[LINKS] = {1, 1, 0, 0};
    int64_t buffers[2 * BUFFERS];
    int32_t paths[MAX_ROWS];
    for (int i = 0; i < BUFFERS; i++) {
        uint8_t *memory = malloc((size_t)(buffers[2 * i + 1] = program->extents[i]));
        scramble(memory, (size_t)program->extents[i]);
        for (int64_t at = one_in(4) ? program->extents[i] : 0; at < program->extents[i]; at++) memory[at] &= 0x83; /* so it packs */
        buffers[2 * i] = (intptr_t)memory;
    }
    for (int i = 0; i < MAX_ROWS; i++) paths[i] = below(PATHS);
    Route route = {paths, shares, windows, one_in(3) ? NULL : spares, 0.01};
    Start start = {GROUP, step, 1, 0, below(8), 0, 1, INFINITY, route, buffers, {one_in(4) ? NULL : scarce, 1}};
    Run *run = pump_start(pump, program, net, &start, (uint32_t)step, NULL);
    CHECK(run);
    bool rough = one_in(2);
    if (one_in(3)) net->lost_s = pump->now_s;
    for (int turn = one_in(4) ? below(TURNS) : 0; turn < TURNS; turn++) {
        Event events[32];
        Unanswered frames[MAX_ROWS];
        pump_halt(pump, run, (step + (uint64_t)turn) % 11 < 2);
        pump_advance(pump, pump->now_s + (one_in(100) ? 5 : 2e-3));
        for (int i = 0, count = pump_events(pump, events, COUNT(events)); i < count; i++) {
            whole += events[i].kind == WHOLE;
            if (events[i].kind == OUTPUT) echo(pump, events[i].subject, rough);
            if (events[i].kind == DIAL && events[i].name[0] < 3) pump_attach(pump, events[i].name, -1, NULL, 0);
            else if (events[i].kind == DIAL) pump_reset(pump, events[i].name, 0);
        }
        for (int i = 0, count = pump_unanswered(pump, run, 0.02, frames, MAX_ROWS); i < count; i++) {
            if (one_in(4)) pump_copy(pump, run, below(MAX_ROWS + 2) - 1, below(PATHS + 2) - 1);
            pump_resend(pump, run, &frames[i].row, &(int32_t){below(PATHS + 2) - 1}, 1);
        }
    }
    pump_stop(pump, run, NULL, one_in(2));
    for (int i = 0; i < BUFFERS; i++) free((void *)(intptr_t)buffers[2 * i]);
    for (int i = 0; i < LINKS; i++) CHECK(!net->links[i] || (!net->links[i]->flight_bytes && list_empty(&net->links[i]->waiting)));
}

static void play(int rounds) {
    enum { EARLY_BYTES = 1 << 14 };
    Pump *pump = pump_new(hash, any(), 0, limits_with(EARLY_BYTES));
    give_codec(pump);
    Net *net = pump_net(pump, LINKS, 1, &policy);
    const uint8_t lanes[PATHS][LANE_BYTES] = {{0}, {1}, {2}};
    for (int hops = 1; hops <= PATHS; hops++)
        CHECK(pump_path(pump, net, 0, (int32_t[]){3, 1, 2, 0} + (hops == 1), hops, lanes[0], hops, 0, 1e9) >= 0);
    pump_group(pump, GROUP, 0, 0, 0);
    pump_relay_room(pump, one_in(2) ? 100 : 1 << 20);
    for (int round = 0; round < rounds; round++) {
        Tables tables;
        invent(&tables);
        Program *program = pump_program(tables.rows, tables.row_count, tables.segments, SEGMENTS,
                                        tables.orders, tables.order_count, tables.places, PLACES,
                                        BUFFERS, tables.arithmetic);
        *(program ? &accepted : &refused) += 1;
        if (program && is_affordable(program)) replay(pump, net, program, (uint64_t)round);
        if (program) pump_program_free(program);
        pump_summary(pump, net, (Count[LINKS]){0}, (Sample[SAMPLES]){0}, &(Summary){0});
    }
    for (uint32_t i = 0; i < pump->connection_room; i++)
        if (pump->connections[i]) pump_reset(pump, pump->connections[i]->name, 0);
    pump_group_close(pump, GROUP);
    CHECK(!pump_relay_room(pump, -1) && pump->early_room == EARLY_BYTES);
    pump_free(pump);
}

int main(int count, char **arguments) {
    enum { ROUNDS_A_PUMP = 10 };
    CHECK(count == 3);
    state = strtoull(arguments[1], NULL, 10);
    for (int left = atoi(arguments[2]); left > 0; left -= ROUNDS_A_PUMP) play(ROUNDS_A_PUMP);
    printf("{\"accepted\": %lld, \"refused\": %lld, \"whole\": %lld, \"forged\": %lld}\n",
           (long long)accepted, (long long)refused, (long long)whole, (long long)forged);
}
