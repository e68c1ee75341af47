/* Fetches what the pumps are about to touch. It changes nothing, so a wrong guess costs only time.
 *
 * A frame leads its pump through some fifty lines of memory, each found from the last, and in a large
 * cluster none is in a cache. So all of a tick's frames follow those chains together, a link a round.
 */
#include "foresight.h"

#include "simulator.h"

enum { MOST_VISITS = 64, MOST_RUNS = 3, CHAINED_NAMES = 2, DUE_SENDS = 2 };
enum { CACHED_HOSTS = 16 }; /* so few pumps stay in a cache */

/* One run's part in an arrival or a wake-up. */
typedef struct {
    const Pump *pump;
    const uint8_t *head; /* NULL for a wake-up */
    Header header;
    const Run *run;
    const Path *path;
    const void *next; /* what the last round asked for */
    int row, path_number;
} Visit;

static Visit visits[MOST_VISITS];
static int visit_count;
static const Pump *const *pumps; /* by host */

#define FETCH(object) fetch(&(object), sizeof(object)), __builtin_prefetch((const char *)(&(object) + 1) - 1)
#define EACH_VISIT(visit) for (Visit *visit = visits; visit < visits + visit_count; visit++)

void foresight_reset(void) { pumps = NULL; }

/* The list must last as long as the simulation. */
API void sim_foresee(const Pump *const *all_pumps, int count) { pumps = count > CACHED_HOSTS ? all_pumps : NULL; }

void foresee(uint32_t host, const uint8_t *head) {
    if (!pumps || visit_count == MOST_VISITS) return;
    const Pump *pump = pumps[host];
    visits[visit_count++] = (Visit){.pump = pump, .head = head, .row = -1, .path_number = -1};
    __builtin_prefetch(&pump->spin_ns), FETCH(pump->limits);
    fetch(&pump->thread_count, offsetof(Pump, names) - offsetof(Pump, thread_count) + 63);
    fetch(&pump->held, offsetof(Pump, scratch) - offsetof(Pump, held) + 63);
    fetch(&pump->spare[10], 10 * sizeof(Node));
}

static bool is_data(const Visit *visit) { return visit->head && visit->header.kind == DATA; }

static bool concerns(const Visit *visit, const Run *run) {
    if (visit->head) return run->start.group == visit->header.group;
    return run->due_count < run->program->send_count;
}

static void find_run(Visit *visit) {
    int seen = 0;
    EACH(node, &visit->pump->runs) {
        const Run *run = OWNER(node, Run, in_pump);
        if (seen++ == MOST_RUNS) return;
        if (!concerns(visit, run)) continue;
        if (visit->run && (visit->head || visit_count == MOST_VISITS)) return;
        if (visit->run) visits[visit_count++] = *visit;
        visit->run = run;
        FETCH(*run->program), fetch(run->net, offsetof(Net, samples)), FETCH(run->net->sampled);
    }
}

static void fetch_row(Visit *visit, int64_t row) {
    const Program *program = visit->run->program;
    if (row < 0 || row >= program->row_count) return;
    visit->row = (int)row;
    FETCH(visit->run->tasks[row]), FETCH(program->rows[row]), FETCH(program->first_order[row]);
}

/* Where programs.c first looks for a receive. */
static const int32_t *first_slot(const Program *program, const Header *header) {
    const uint64_t odd = UINT64_C(0x9E3779B97F4A7C15);
    uint64_t mixed = (header->source * odd + (uint64_t)header->key) * odd;
    return &program->receivers[((mixed ^ mixed >> 32) * odd >> 32) & program->receiver_mask];
}

static void find_row(Visit *visit) {
    const Run *run = visit->run;
    if (is_data(visit)) __builtin_prefetch(visit->next = first_slot(run->program, &visit->header));
    if (visit->head) __builtin_prefetch(&run->program->rows[run->due_count].due_s);
    if (visit->head && !is_data(visit)) fetch_row(visit, visit->header.row);
    for (int i = DUE_SENDS; !visit->head && i--;) fetch_row(visit, run->due_count + i);
}

static void find_path(Visit *visit) {
    if (is_data(visit)) return fetch_row(visit, *(const int32_t *)visit->next - 1);
    if (visit->row < 0) return;
    int number = visit->head ? (int)visit->header.path : visit->run->tasks[visit->row].own;
    if (number < 0 || number >= visit->run->net->path_count) return;
    __builtin_prefetch(&visit->run->net->paths[visit->path_number = number]);
}

static void fetch_links(Visit *visit) {
    const Net *net = visit->run->net;
    const Path *path = visit->path;
    for (int i = 0; i < path->link_count; i++) __builtin_prefetch(&net->links[path->links[i]]);
    if (visit->head) return FETCH(net->floors[path->host]);
    uint8_t name[NAME_BYTES] = {0};
    memcpy(name, path->lanes, LANE_BYTES);
    __builtin_prefetch(visit->next = &visit->pump->names[visit->pump->hash(name, NAME_BYTES, 0) % BUCKETS]);
}

void fetch_foreseen(void) {
    EACH_VISIT(visit) {
        const Pump *pump = visit->pump;
        if (visit->head) visit->header = header_of(visit->head);
        fetch(pump->runs.next, sizeof(Run)), fetch(pump->runs.previous, sizeof(Run));
        __builtin_prefetch(pump->events), __builtin_prefetch(&pump->groups[visit->header.group % BUCKETS]);
        for (int i = visit->head ? 10 : 15; i < (visit->head ? 11 : 19); i++) fetch(pump->spare[i].previous, 192);
    }
    for (int i = 0, count = visit_count; i < count; i++) find_run(&visits[i]);
    EACH_VISIT(visit) {
        if (visit->run) __builtin_prefetch(visit->run->group), find_row(visit);
        for (int i = visit->head ? 10 : 15; i < (visit->head ? 11 : 19); i++)
            __builtin_prefetch(visit->pump->spare[i].previous->previous);
    }
    EACH_VISIT(visit) if (visit->run) find_path(visit);
    EACH_VISIT(visit)
        if (visit->path_number >= 0) fetch(visit->path = visit->run->net->paths[visit->path_number], sizeof(Path) + 96);
    EACH_VISIT(visit) if (visit->path) fetch_links(visit);
    EACH_VISIT(visit)
        for (int i = 0; visit->path && i < visit->path->link_count; i++) FETCH(*visit->run->net->links[visit->path->links[i]]);
    for (int i = 0; i < CHAINED_NAMES; i++)
        EACH_VISIT(visit)
            if (visit->path && !visit->head) fetch(visit->next = ((const Node *)visit->next)->next, sizeof(Connection) + 48);
    visit_count = 0;
}
