/* A run is one replay of a program: a row acts once its time has come and those before it are done. */
#include "internal.h"

enum { MODEST_BYTES = 1 << 20 }; /* of partial sums: a run that keeps less may use the headroom */

Group *group_of(Pump *pump, uint64_t id) {
    EACH(node, &pump->groups[id % BUCKETS]) {
        if (OWNER(node, Group, node)->id == id) return OWNER(node, Group, node);
    }
    return NULL;
}

static Header early_header(const Node *node) { return header_of(OWNER(node, Buffer, node)->bytes); }

static void drop_early(Pump *pump, Node *node) {
    Buffer *early = OWNER(node, Buffer, node);
    pump->early_room += (int64_t)early->length;
    buffer_give(pump, early);
}

static void raise_floor(Pump *pump, Group *group, uint64_t floor) {
    if (group->floor < floor) group->floor = floor;
    EACH(node, &group->early) {
        if (early_header(node).step < floor) drop_early(pump, node);
    }
}

void pump_group(Pump *pump, uint64_t id, uint64_t floor, int position, uint64_t window) {
    lock(pump);
    Group *group = group_of(pump, id);
    if (!group) {
        group = zeroed(sizeof(Group));
        group->id = id, group->position = position, group->window = window;
        list_init(&group->node);
        list_init(&group->runs);
        list_init(&group->early);
        list_put(&pump->groups[id % BUCKETS], &group->node);
    }
    raise_floor(pump, group, floor);
    unlock(pump);
}

void pump_group_close(Pump *pump, uint64_t id) {
    lock(pump);
    Group *group = group_of(pump, id);
    if (group && list_empty(&group->runs)) {
        EACH(node, &group->early) drop_early(pump, node);
        list_remove(&group->node);
        free(group);
    }
    unlock(pump);
}

static void review(Pump *pump, Run *run) {
    bool has_work = !run->stopping && !(list_empty(&run->ready) && list_empty(&run->early));
    if (has_work) list_put(&pump->working, &run->working);
    else list_remove(&run->working);
}

static void act(Pump *pump, Task *task) {
    if (row_of(task)->kind == SEND) {
        send_offer(pump, task);
    } else {
        /* What follows an arrival is waited for, and the copies that were ready at once are not. */
        list_put(task->run->ready.next, &task->line);
        review(pump, task->run);
    }
}

void task_release(Pump *pump, Task *task) {
    assert(task->waits > 0);
    if (!--task->waits) act(pump, task);
}

void task_done(Pump *pump, Task *task) {
    Run *run = task->run;
    const Program *program = run->program;
    ptrdiff_t index = task - run->tasks;
    int kind = row_of(task)->kind;
    assert(task->stage != DONE);
    task->stage = DONE;
    feeds_note(run, row_of(task));
    for (int i = program->first_order[index]; i < program->first_order[index + 1]; i++)
        task_release(pump, &run->tasks[program->orders[i].after]);
    if (kind != SEND && kind != JOIN && !--run->progress.missing && !run->starting)
        post(pump, (Event){.subject = run->serial, .kind = WHOLE});
}

double run_position_s(const Run *run, double now_s) {
    double moved_s = (now_s - run->paced_s) * run->start.speed;
    return fmin(run->start.position_s + moved_s, run->start.limit_s);
}

/* Lets go the sends that are due. Returns when the next will be. */
double run_release(Pump *pump, Run *run, double now_s) {
    double reached_s = run_position_s(run, now_s + pump->limits.grain_s), next_s = INFINITY;
    for (; run->due_count < run->program->send_count; run->due_count++) {
        Task *task = &run->tasks[run->due_count];
        double due_s = row_of(task)->due_s;
        if (due_s > run->start.limit_s) break;
        if (due_s > reached_s) {
            next_s = now_s + pump->limits.grain_s + (due_s - reached_s) / run->start.speed;
            break;
        }
        if (!--task->waits) act(pump, task);
    }
    next_s = fmin(next_s, tie_look(pump, run, now_s));
    return fmin(next_s, send_look(pump, run, now_s));
}

void run_leave(Pump *pump, Run *run) {
    assert(run->busy > 0);
    if (!--run->busy && run->stopping) pthread_cond_broadcast(&pump->quiet);
}

void run_starve(Pump *pump, Run *run) {
    if (!run->starved && !run->stopping) post(pump, (Event){.subject = run->start.group, .kind = STARVED});
    run->starved = true;
}

/* Room for a partial sum. If memory is short, the run that keeps most gives way, whichever asks. */
Buffer *run_keep(Pump *pump, Run *run, size_t length) {
    if (!run->starved && !buffers_may_grow(pump, length)) {
        Run *largest = run;
        EACH(node, &pump->runs) {
            if (OWNER(node, Run, in_pump)->kept_bytes > largest->kept_bytes) largest = OWNER(node, Run, in_pump);
        }
        if (largest->kept_bytes > MODEST_BYTES) run_starve(pump, largest);
    }
    Buffer *buffer = run->starved ? NULL : buffer_try(pump, length);
    if (buffer) (buffer->keeper = run)->kept_bytes += (int64_t)1 << buffer->size_class;
    else run_starve(pump, run);
    return buffer;
}

static Buffer *take_kept(Run *run, int32_t row) {
    Buffer *kept = row < 0 ? NULL : run->tasks[row].kept;
    if (kept) run->tasks[row].kept = NULL;
    return kept;
}

Buffer *fold_begin(Pump *pump, Task *task) {
    const Row *row = row_of(task);
    return row->partial < 0 ? run_keep(pump, task->run, (size_t)row->length) : take_kept(task->run, row->partial);
}

void fold_add(const Task *task, Buffer *sum, const uint8_t *addend) {
    const Row *row = row_of(task);
    if (row->partial < 0) sum_terms(task->run, row, sum->bytes);
    if (sum && addend) sum_add(task->run->program->arithmetic, sum->bytes, addend, (size_t)row->length);
    if (sum && row->target >= 0) sum_finish(task->run, row, sum->bytes);
}

void fold_end(Pump *pump, Task *task, Buffer *sum) {
    if (row_of(task)->target >= 0) buffer_give(pump, sum);
    else task->kept = sum;
    task_done(pump, task);
}

static void fold(Pump *pump, Task *task) {
    const Row *row = row_of(task);
    Buffer *sum = fold_begin(pump, task);
    if (row->partial < 0 && !sum) return;
    Buffer *addend = take_kept(task->run, row->addend);
    unlock_for(pump, (size_t)row->length);
    fold_add(task, sum, addend ? addend->bytes : NULL);
    lock(pump);
    buffer_give(pump, addend);
    fold_end(pump, task, sum);
}

static void copy(Pump *pump, Run *run, const Row *row) {
    unlock_for(pump, (size_t)row->length);
    (run->program->arithmetic.row_bytes ? tokens_work : space_copy)(run, row);
    lock(pump);
}

bool run_holds_terms(const Run *run) {
    return !list_empty(&run->ready) && row_of(OWNER(run->ready.next, Task, line))->addend >= 0;
}

/* Places one frame that came early, or else does one row that is ready. */
void run_work(Pump *pump, Run *run) {
    bool early = !list_empty(&run->early);
    Node *node = early ? run->early.next : run->ready.next;
    list_remove(node);
    review(pump, run);
    run->busy++;
    if (early) {
        frame_unload(pump, run, OWNER(node, Buffer, node)->bytes);
        drop_early(pump, node);
    } else {
        Task *task = OWNER(node, Task, line);
        int kind = row_of(task)->kind;
        if (kind == FOLD && !run->program->arithmetic.row_bytes) {
            fold(pump, task);
        } else {
            if (kind != JOIN) copy(pump, run, row_of(task));
            task_done(pump, task);
        }
    }
    run_leave(pump, run);
}

static bool can_start(const Program *program, const Net *net, const Start *start) {
    for (int i = 0; i < program->buffer_count; i++)
        if (start->buffers[2 * i + 1] < program->extents[i]) return false;
    return start->speed > 0 && packing_is_sound(&start->packing) && route_is_sound(net, &start->route, program->send_count);
}

static Run *create(Program *program, Net *net, const Start *start) {
    size_t task_bytes = (size_t)program->row_count * sizeof(Task);
    Run *run = zeroed(sizeof(Run) + task_bytes + (size_t)program->buffer_count * sizeof(void *));
    run->program = program;
    run->net = net;
    run->start = *start;
    run->coding = (Coding){.ratio = start->packing.links ? start->packing.ratio : 1, .asked_speed = start->speed};
    run->look_s = INFINITY;
    run->progress.unsent = run->progress.unacknowledged = program->send_count;
    run->progress.missing = program->needed_count;
    run->buffers = (uint8_t **)(void *)(run->tasks + program->row_count);
    for (int i = 0; i < program->buffer_count; i++)
        run->buffers[i] = (uint8_t *)(intptr_t)start->buffers[2 * i];
    run->feeds = feeds_open(run);
    run->tie_s = program->ties ? INFINITY : 0;
    Node *nodes[] = {&run->in_pump, &run->in_group,   &run->working, &run->following,
                     &run->ready,   &run->unanswered, &run->early,   &run->held,
                     &run->in_mix,  &run->mixed,      &run->in_turn, &run->line};
    for (size_t i = 0; i < sizeof nodes / sizeof *nodes; i++) list_init(nodes[i]);
    for (int i = 0; i < program->row_count; i++) {
        Task *task = &run->tasks[i];
        list_init(&task->line);
        list_init(&task->unanswered);
        task->run = run;
        task->tied = run->tie_s && i < program->send_count && program->ties[i].leader >= 0;
        task->waits = program->waits[i] + feeds_gate(run->feeds, &program->rows[i]);
        if (i < program->send_count) task->path = task->own = start->route.paths[i];
        else if (!task->waits && program->rows[i].kind != RECEIVE) list_put(&run->ready, &task->line);
    }
    return run;
}

Run *pump_start(Pump *pump, Program *program, Net *net, const Start *start, uint32_t serial,
                int *whole) {
    if (!can_start(program, net, start) || !feeds_are_sound(program, start)) return NULL;
    Run *run = create(program, net, start);
    lock(pump);
    if (!(run->group = group_of(pump, start->group))) {
        unlock(pump);
        free(run->feeds);
        free(run);
        return NULL;
    }
    run->serial = serial;
    run->paced_s = clock_s(pump);
    list_put(&pump->runs, &run->in_pump);
    list_put(&run->group->runs, &run->in_group);
    EACH(node, &run->group->early) {
        Header header = early_header(node);
        if (header.step == start->step && header.tag == start->tag) list_put(&run->early, node);
    }
    review(pump, run);
    if (start->flags & WIDE) {
        pump->wide_runs++;
        if (pump->most_threads) sends_chain(run);
        add_threads(pump, pump->most_threads);
    }
    run->starting = true;
    if (start->flags & SHORT) {
        lend(pump);
        help(pump);
        if (pump->lent_s && run->progress.missing) look(pump);
    } else {
        pump->long_runs++;
        take_back(pump);
    }
    run->starting = false;
    if (whole) *whole = !run->progress.missing;
    else if (!run->progress.missing) post(pump, (Event){.subject = serial, .kind = WHOLE});
    unlock_and_wake(pump);
    return run;
}

/* Sends that only wait for their window are no longer due, if the timetable has gone back before them. */
static void put_off(Run *run) {
    for (; run->due_count; run->due_count--) {
        Task *task = &run->tasks[run->due_count - 1];
        if (task->stage != BLOCKED || !task->in_line || row_of(task)->due_s <= run->start.position_s) return;
        list_remove(&task->line);
        task->stage = WAITING, task->in_line = false;
        task->waits++;
    }
}

void pump_pace(Pump *pump, Run *run, double shift_s, double speed, double limit_s) {
    lock(pump);
    double now_s = clock_s(pump);
    if (run->is_long) shift_s = fmin(shift_s, 0); /* no window would hold the burst back */
    run->start.position_s = run_position_s(run, now_s) + shift_s;
    run->paced_s = now_s;
    if (shift_s < 0) put_off(run);
    if (speed > 0) run->start.speed = run->coding.asked_speed = speed;
    run->start.limit_s = limit_s;
    code_brake(pump, run);
    flow_repace(pump, run);
    unlock_and_wake(pump);
}

/* A halt is one more wait for each send that has yet to leave. */
void pump_halt(Pump *pump, Run *run, int halts) {
    lock(pump);
    /* On a long link, no window would hold back the burst that follows. */
    if (halts ? !run->is_halted && !run->is_long : run->is_halted) {
        run->is_halted = halts;
        for (Task *task = run->tasks; task < run->tasks + run->program->send_count; task++) {
            if (task->attempts) continue;
            if (halts && (task->stage == WAITING || task->stage == BLOCKED)) {
                list_remove(&task->line);
                task->stage = WAITING;
                task->waits++;
            } else if (!halts && task->stage == WAITING) {
                task_release(pump, task);
            }
        }
    }
    unlock_and_wake(pump);
}

void pump_progress(Pump *pump, Run *run, Progress *progress) {
    lock(pump);
    *progress = run->progress;
    progress->position_s = run_position_s(run, clock_s(pump));
    unlock(pump);
}

void pump_kept(Pump *pump, Run *run, uint8_t *rows) {
    lock(pump);
    for (int i = 0; i < run->program->row_count; i++) rows[i] = run->tasks[i].kept != NULL;
    unlock(pump);
}

int64_t pump_stop(Pump *pump, Run *run, Logged *log, int retire) {
    const Program *program = run->program;
    lock(pump);
    run->stopping = true;
    list_remove(&run->in_group);
    list_remove(&run->working);
    if (retire) raise_floor(pump, run->group, run->start.step + 1);
    for (int i = 0; i < program->send_count; i++) list_remove(&run->tasks[i].line);
    while (run->busy) wait_unlocked(pump, &pump->quiet, 0);
    list_remove(&run->in_pump);
    for (int i = 0; i < program->row_count; i++) {
        Task *task = &run->tasks[i];
        buffer_give(pump, task->kept);
        if (i >= program->send_count) continue;
        send_withdraw(pump, task);
        if (log) log[i] = (Logged){task->sent_s, task->acknowledged_s, task->path};
    }
    flow_leave(pump, run);
    EACH(node, &run->early) drop_early(pump, node);
    pump->wide_runs -= (run->start.flags & WIDE) != 0;
    pump->long_runs -= !(run->start.flags & SHORT);
    int64_t resends = run->progress.resends;
    free(run->feeds);
    free(run);
    unlock_and_wake(pump);
    return resends;
}
