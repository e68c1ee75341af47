/* From the clients' packets to a run of the pump. It takes no call that agent/requests.py would refuse. */
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "short.h"

enum { DATA, OUT, DATA_FEED, OUT_FEED = 5, BUFFER_KINDS }; /* in the order of `Start.buffers` */
enum { BUFFERS_FIELDS = 6, SPAN_FIELDS = 3, RESENT_AT_ONCE = 128 };
static const uint32_t OWN_SERIALS = 1u << 31; /* Python's runs have the others */

typedef struct {
    int64_t address, length;
} View;

/* What all of a host's ranks have called. */
typedef struct {
    View views[BUFFER_KINDS * MAX_RANKS], counts[MAX_RANKS];
    uint8_t skips[MAX_RANKS];
    bool is_fed;
} Called;

struct Tables {
    Program *program;
    int32_t *paths;
    Row rows[];
};

bool form_fits(const Form *form, const uint8_t *packet, int64_t length) {
    return length >= form->head_bytes + form->tail_bytes && !memcmp(packet, form->head, (size_t)form->head_bytes) &&
           !memcmp(packet + length - form->tail_bytes, form->tail, (size_t)form->tail_bytes);
}

static View read_span(Reader *in, const Caller *caller, int64_t unit) {
    read_array(in, SPAN_FIELDS);
    uint64_t number = read_number(in), offset = read_number(in), length = read_number(in);
    in->failed |= (offset | length) >> 62 != 0;
    if (!length || in->failed) return (View){0, 0};
    for (const Mapped *it = caller->segments; it < caller->segments + caller->segment_count; it++)
        if (it->number == number && offset + length <= (uint64_t)it->length && !((offset | length) % (uint64_t)unit))
            return (View){it->address + (int64_t)offset, (int64_t)length};
    in->failed = true;
    return (View){0, 0};
}

static View read_feed(Reader *in, const Caller *caller) {
    return read_nil(in) ? (View){0, 0} : read_span(in, caller, sizeof(int64_t));
}

static bool read_call(const Lease *lease, const Caller *caller, const Shape *shape, Called *called) {
    const uint8_t *packet = caller->queue + sizeof(Queued);
    Queued queued;
    memcpy(&queued, caller->queue, sizeof queued);
    if (!form_fits(&shape->call, packet, queued.bytes)) return false;
    Reader in = {packet + shape->call.head_bytes, packet + queued.bytes - shape->call.tail_bytes, false};
    read_array(&in, caller->rank_count);
    for (int64_t i = 0, ranks = lease->ranks; i < caller->rank_count; i++) {
        int64_t rank = caller->ranks[i];
        View *views = called->views + rank;
        read_array(&in, BUFFERS_FIELDS);
        views[DATA * ranks] = read_span(&in, caller, shape->unit);
        views[OUT * ranks] = read_span(&in, caller, shape->unit);
        if (read_nil(&in) == (shape->recipe != NULL)) return false;
        if (shape->recipe) called->counts[rank] = read_span(&in, caller, sizeof(int64_t));
        called->skips[rank] = read_flag(&in);
        views[DATA_FEED * ranks] = read_feed(&in, caller), views[OUT_FEED * ranks] = read_feed(&in, caller);
        called->is_fed |= views[DATA_FEED * ranks].length || views[OUT_FEED * ranks].length;
    }
    return !in.failed && in.at == in.end;
}

static int64_t total_bytes(const Lease *lease, const Called *called, int side) {
    int64_t bytes = 0;
    for (int64_t rank = 0; rank < lease->ranks; rank++) bytes += called->views[side * lease->ranks + rank].length;
    return bytes;
}

static bool has_shape(const Lease *lease, const Shape *shape, Called *called) {
    memset(called->views, 0, BUFFER_KINDS * (size_t)lease->ranks * sizeof(View));
    called->is_fed = false;
    for (int64_t i = 0; i < lease->caller_count; i++)
        if (!read_call(lease, &lease->callers[i], shape, called)) return false;
    for (int side = DATA; side <= OUT; side++)
        for (int64_t rank = 0; rank < (shape->recipe ? 1 : lease->ranks); rank++) {
            int64_t bytes = shape->recipe ? total_bytes(lease, called, side) : called->views[side * lease->ranks + rank].length;
            if (bytes < shape->least_bytes[side] || bytes > shape->most_bytes[side]) return false;
        }
    return shape->recipe || !memcmp(called->skips, shape->skips, (size_t)lease->ranks);
}

/* The counts are copied before they are checked, since their client can still write to them. */
static bool take_counts(const Host *host, Lease *lease, const Recipe *recipe, const Called *called, Step *step) {
    int64_t ranks = lease->ranks, each = 2 * lease->all_ranks, lengths[2 * MAX_RANKS];
    for (int64_t rank = 0; rank < ranks; rank++) {
        View counts = called->counts[rank];
        if (counts.length != each * (int64_t)sizeof(int64_t)) return false;
        memcpy(lease->counts + rank * each, (void *)(intptr_t)counts.address, (size_t)counts.length);
    }
    int64_t most[2] = {0}; /* sent and got, for HostCall.load_bytes */
    for (int64_t i = 0; i < 2 * ranks; i++) {
        lengths[i] = called->views[i].length;
        if (lengths[i] > most[i / ranks]) most[i / ranks] = lengths[i];
    }
    step->load_bytes = most[0] > most[1] && most[0] < (lease->all_ranks - 1) * most[1] ? most[0] : most[1];
    step->size = total_bytes(lease, called, DATA) / ranks;
    return host->check_counts(lease->counts, lengths, ranks, lease->first_rank, lease->all_ranks, recipe->weights,
                              &step->balance) < 0;
}

void short_free(Host *host, Tables *tables) {
    if (tables && tables->program) host->program_free(tables->program);
    free(tables);
}

/* NULL if a frame needs a path that Python has yet to use. */
static Tables *make_tables(Host *host, const Lease *lease, const Recipe *recipe, const Called *called, Step *step) {
    size_t rows = (size_t)recipe->rows, segment_count = (size_t)recipe->segments;
    Tables *tables = malloc(sizeof(Tables) + rows * (sizeof(Row) + sizeof(int32_t)) + segment_count * sizeof(Segment));
    if (!tables) return NULL;
    Segment *segments = (Segment *)(void *)(tables->rows + rows);
    int32_t *paths = tables->paths = (int32_t *)(void *)(segments + segment_count);
    int64_t ends[3] = {0};
    bool is_sound = host->all_to_all(recipe->layout, recipe->firsts, lease->counts, called->skips, recipe->sends,
                                     recipe->receives, tables->rows, segments, paths, ends);
    step->sends = ends[0], step->sent_bytes = 0;
    is_sound &= step->sends <= lease->most_sends;
    for (int64_t i = 0; is_sound && i < step->sends; i++) {
        is_sound = paths[i] >= 0 && paths[i] < recipe->number_count && (paths[i] = recipe->numbers[paths[i]]) >= 0;
        step->sent_bytes += tables->rows[i].length;
    }
    tables->program = !is_sound ? NULL
                                : host->program(tables->rows, (int)ends[2], segments, (int)segment_count, NULL, 0, NULL, 0,
                                                (int)(2 * lease->ranks), (Arithmetic){NO_SUM, SUM, 1, 0, 0});
    if (tables->program) return tables;
    free(tables);
    return NULL;
}

bool start_run(Host *host, Lease *lease, Step *step, int *whole) {
    Called called;
    for (step->shape = 0; step->shape < lease->shape_count; step->shape++)
        if (has_shape(lease, lease->shapes[step->shape], &called)) break;
    if (step->shape == lease->shape_count) return false;
    const Shape *shape = lease->shapes[step->shape];
    Start start = *shape->start;
    start.step = (uint64_t)step->number, start.buffers = &called.views->address;
    start.route = *shape->route, start.packing.ratio = shape->ratio;
    start.position_s = shape->lead, start.speed = shape->speed, start.limit_s = INFINITY;
    start.flags = (start.flags & ~(FED | LAZY)) | FED * called.is_fed;
    start.flags |= step->number % host->sampled_steps ? shape->lazy_flags : 0;
    Program *program = shape->program;
    const Row *rows = shape->rows;
    step->sends = shape->sends, step->sent_bytes = shape->sent_bytes;
    if (shape->recipe) {
        if (!take_counts(host, lease, shape->recipe, &called, step)) return false;
        if (!(lease->tables = make_tables(host, lease, shape->recipe, &called, step))) return false;
        program = lease->tables->program, rows = lease->tables->rows, start.route.paths = lease->tables->paths;
    }
    if (shape->size && step->size) start.speed *= (double)shape->size / (double)step->size;
    for (int64_t i = 0, bytes = 0; i < step->sends; i++) {
        bytes += step->lengths[i] = rows[i].length;
        if (shape->is_paced && bytes > host->unconfirmed_bytes) start.limit_s = fmin(start.limit_s, rows[i].due_s);
    }
    lease->serial = (uint32_t)++host->serials | OWN_SERIALS;
    if (!(lease->run = host->start(host->pump, program, shape->net, &start, (uint32_t)lease->serial, whole))) {
        short_free(host, lease->tables), lease->tables = NULL;
        return false;
    }
    return true;
}

bool resend_refused(Host *host, Lease *lease) {
    Unanswered frames[RESENT_AT_ONCE];
    for (int count = RESENT_AT_ONCE; count == RESENT_AT_ONCE;) {
        int32_t rows[RESENT_AT_ONCE], paths[RESENT_AT_ONCE];
        count = host->unanswered(host->pump, lease->run, INFINITY, frames, RESENT_AT_ONCE);
        for (int i = 0; i < count; i++) {
            if (frames[i].lost != NO_ROOM || frames[i].attempts > 2) return false;
            rows[i] = frames[i].row, paths[i] = frames[i].path;
        }
        host->resend(host->pump, lease->run, rows, paths, count);
    }
    return true;
}
