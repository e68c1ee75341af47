/* Checks a step's tables once, so that no replay can leave its buffers. */
#include "internal.h"

#define MAX_SPACE_BYTES ((int64_t)1 << 56)

static bool lay_out(Program *program) {
    for (int i = 0; i < program->segment_count; i++) {
        Segment segment = program->segments[i];
        if (segment.buffer < 0 || segment.buffer >= program->buffer_count || segment.offset < 0 ||
            segment.offset > MAX_SPACE_BYTES || segment.length < 0 ||
            segment.length > MAX_SPACE_BYTES - program->starts[i])
            return false;
        program->starts[i + 1] = program->starts[i] + segment.length;
        int64_t *extent = &program->extents[segment.buffer];
        if (*extent < segment.offset + segment.length) *extent = segment.offset + segment.length;
    }
    return true;
}

static bool within(const Program *program, Reach reach) {
    int64_t size = program->starts[program->segment_count];
    if (!reach.length) return true;
    if (reach.count < 1 || reach.at < 0 || reach.at > size || reach.length > size - reach.at) return false;
    int64_t beyond = size - reach.at - reach.length;
    return reach.count == 1 || (reach.stride >= 0 && reach.stride <= beyond / (reach.count - 1));
}

static bool sums(const Program *program, const Row *row) {
    return program->arithmetic.type != NO_SUM && ((row->kind == SEND && row->count) || row->kind == FOLD);
}

/* Its length in the space, where sums are as narrow as their elements. */
static int64_t stored_bytes(const Program *program, const Row *row) {
    if (!sums(program, row)) return row->length;
    size_t elements = (size_t)row->length / partial_bytes(program->arithmetic);
    return (int64_t)(elements * element_bytes(program->arithmetic));
}

Reach row_reads(const Program *program, const Row *row) {
    int count = sums(program, row) ? row->count : 1;
    return (Reach){row->source, stored_bytes(program, row), row->stride, count};
}

Reach row_writes(const Program *program, const Row *row) {
    int count = sums(program, row) ? 1 : row->count;
    return (Reach){row->target, stored_bytes(program, row), row->stride, count};
}

static bool keeps(const Program *program, const Row *row, int32_t other) {
    if (other < 0 || other >= program->row_count) return other == -1;
    const Row *keeper = &program->rows[other];
    return (keeper->kind == RECEIVE || keeper->kind == FOLD) && keeper->target < 0 &&
           keeper->length == row->length;
}

static bool fits(const Program *program, const Row *row) {
    Arithmetic arithmetic = program->arithmetic;
    if (row->length < 0 || row->length > MAX_FRAME_BYTES || !keeps(program, row, row->partial) ||
        !keeps(program, row, row->addend))
        return false;
    if (arithmetic.row_bytes) return row->kind >= SEND && row->kind <= JOIN && !isnan(row->due_s);
    if (sums(program, row) && (size_t)row->length % partial_bytes(arithmetic)) return false;
    bool reads = row->partial >= 0 || within(program, row_reads(program, row));
    bool writes = within(program, row_writes(program, row));
    switch (row->kind) {
    case SEND: return reads && !isnan(row->due_s);
    case RECEIVE: return row->target < 0 || writes;
    case COPY: return row->partial < 0 && reads && writes;
    case FOLD: return sums(program, row) && reads && (row->target < 0 || writes);
    default: return row->kind == JOIN;
    }
}

static bool follows(const Row *before, const Row *row) {
    if (before->kind != row->kind) return row->kind > RECEIVE || before->kind < row->kind;
    return row->kind != SEND || before->due_s <= row->due_s;
}

/* The slot that has this receive, or else the empty one that would. */
static int32_t *slot_of(const Program *program, int64_t peer, int64_t key) {
    const uint64_t odd = UINT64_C(0x9E3779B97F4A7C15);
    uint64_t mixed = ((uint64_t)peer * odd + (uint64_t)key) * odd;
    for (size_t place = (size_t)((mixed ^ mixed >> 32) * odd >> 32);; place++) {
        int32_t *slot = &program->receivers[place & program->receiver_mask];
        if (!*slot) return slot;
        const Row *row = &program->rows[*slot - 1];
        if (row->peer == peer && row->key == key) return slot;
    }
}

int receiver_of(const Program *program, int64_t peer, int64_t key) {
    return *slot_of(program, peer, key) - 1;
}

/* No two may have the same name. */
static bool index_receives(Program *program) {
    size_t slots = 1;
    while (slots <= 2 * (size_t)program->receive_count) slots *= 2;
    program->receivers = zeroed(slots * sizeof(int32_t));
    program->receiver_mask = slots - 1;
    for (int i = program->send_count; i < program->send_count + program->receive_count; i++) {
        int32_t *slot = slot_of(program, program->rows[i].peer, program->rows[i].key);
        if (*slot) return false;
        *slot = i + 1;
    }
    return true;
}

static bool check_rows(Program *program) {
    for (int i = 0; i < program->row_count; i++) {
        const Row *row = &program->rows[i];
        if (!fits(program, row) || (i && !follows(row - 1, row))) return false;
        program->send_count += row->kind == SEND;
        program->sent_bytes += row->kind == SEND ? row->length : 0;
        program->receive_count += row->kind == RECEIVE;
        program->needed_count += row->kind != SEND && row->kind != JOIN;
        program->waits[i] = row->kind == SEND; /* for its time */
    }
    return true;
}

static bool check_orders(Program *program, int count) {
    for (int i = 0; i < count; i++) {
        Order order = program->orders[i];
        if (order.before < (i ? program->orders[i - 1].before : 0) ||
            order.before >= program->row_count || order.after < 0 ||
            order.after >= program->row_count || program->rows[order.after].kind == RECEIVE)
            return false;
        program->first_order[order.before + 1]++;
        program->waits[order.after]++;
    }
    for (int i = 0; i < program->row_count; i++)
        program->first_order[i + 1] += program->first_order[i];
    return true;
}

static bool precedes(const Program *program, int32_t before, int32_t after) {
    for (int i = program->first_order[before]; i < program->first_order[before + 1]; i++)
        if (program->orders[i].after == after) return true;
    return false;
}

/* Kept bytes have one taker, which waits for them. */
static bool check_takers(const Program *program) {
    bool *taken = zeroed((size_t)program->row_count), sound = true;
    for (int i = 0; i < program->row_count; i++) {
        int32_t inputs[] = {program->rows[i].partial, program->rows[i].addend};
        for (int k = 0; k < 2; k++) {
            if (inputs[k] < 0) continue;
            sound &= !taken[inputs[k]] && precedes(program, inputs[k], i);
            taken[inputs[k]] = true;
        }
    }
    free(taken);
    return sound;
}

Program *pump_program(const Row *rows, int row_count, const Segment *segments, int segment_count,
                      const Order *orders, int order_count, const Place *places,
                      int64_t place_count, int buffer_count, Arithmetic arithmetic) {
    if (row_count < 0 || segment_count < 0 || buffer_count < 0 || arithmetic.type < NO_SUM ||
        arithmetic.type > F64 || arithmetic.op < SUM || arithmetic.op > PRODUCT ||
        arithmetic.ranks < 1 || arithmetic.ranks > INT32_MAX)
        return NULL;
    Program *program = zeroed(sizeof(Program));
    *program = (Program){
        .rows = rows,
        .segments = segments,
        .orders = orders,
        .places = places,
        .place_count = place_count,
        .row_count = row_count,
        .segment_count = segment_count,
        .buffer_count = buffer_count,
        .arithmetic = arithmetic,
        .starts = zeroed(((size_t)segment_count + 1) * sizeof(int64_t)),
        .extents = zeroed((size_t)buffer_count * sizeof(int64_t)),
        .first_order = zeroed(((size_t)row_count + 1) * sizeof(int32_t)),
        .waits = zeroed((size_t)row_count * sizeof(int32_t)),
    };
    if (lay_out(program) && check_rows(program) && index_receives(program) &&
        check_orders(program, order_count) && check_takers(program) &&
        (!arithmetic.row_bytes || tokens_check(program)))
        return program;
    pump_program_free(program);
    return NULL;
}

void pump_totals(const Program *program, Totals *totals) {
    *totals = (Totals){.sends = program->send_count};
    for (int i = 0; i < program->send_count + program->receive_count; i++)
        *(i < program->send_count ? &totals->sent_bytes : &totals->received_bytes) += program->rows[i].length;
}

void pump_program_free(Program *program) {
    free(program->starts);
    free(program->extents);
    free(program->first_order);
    free(program->waits);
    free(program->receivers);
    free(program);
}
