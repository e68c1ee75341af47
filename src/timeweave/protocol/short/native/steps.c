/* A leased group's steps, by rules 1 to 4 of agree/__init__.py and its shortcut.
 *
 * Whatever is not on that path makes the lease *wanted*, and is left for Python to judge.
 */
#include <math.h>
#include <string.h>

#include "short.h"

static void want(Host *host, Lease *lease) { host->is_wanted = lease->is_wanted = true; }

static uint64_t first_hosts(int64_t count) { return UINT64_MAX >> (64 - count); }

/* Two steps in a row never share a place. */
static Step *step_of(Lease *lease, int64_t number) {
    int zeros = __builtin_ctzll((uint64_t)number + 1);
    Step *step = &lease->steps[zeros < KEPT_STEPS ? zeros : KEPT_STEPS - 1];
    if (step->number != number)
        *step = (Step){.number = number, .votes = step->votes, .log = step->log, .lengths = step->lengths};
    return step;
}

/* False if one has gone. */
static bool tell_clients(Host *host, Lease *lease, const Form *form) {
    uint8_t message[MESSAGE_BYTES];
    int length = fill_form(form, lease->number, message);
    for (int64_t i = 0; i < lease->caller_count; i++)
        if (!host->tell((int)lease->callers[i].descriptor, message, length)) lease->gone = i, want(host, lease);
    return lease->gone < 0;
}

static void post(Host *host, Targets targets, int kind, const Vote *vote) {
    uint8_t datagram[MESSAGE_BYTES];
    if (targets.count) host->post(targets.packed, (int)targets.count, datagram, write_datagram(host, kind, vote, datagram));
}

static Queued first_queued(const Caller *caller) {
    Queued queued;
    memcpy(&queued, caller->queue, sizeof queued);
    return queued;
}

/* Rule 1. */
static void hold(Host *host, Lease *lease) {
    Step *step = step_of(lease, lease->number);
    const Shape *shape = lease->shapes[step->shape];
    if (!tell_clients(host, lease, &shape->held)) return;
    Vote *vote = &step->votes[lease->vote.source];
    *vote = lease->vote;
    host->active_s = step->held_s = vote->arrived_s = host->now();
    vote->step = (uint64_t)step->number, vote->tag = shape->tag, vote->balance = step->balance;
    vote->size = (uint64_t)step->size, vote->last_rank = (uint64_t)step->last_rank;
    vote->waited_us = (uint64_t)((step->held_s - step->called_s) * 1e6);
    vote->arrival[0] = (uint64_t)((step->called_s - step->first_called_s) * 1e6);
    step->voters |= 1ull << vote->source;
    lease->stage = HELD, lease->due_s = step->held_s + lease->held_s + shape->planned_s;
    post(host, lease->votes_to, VOTE, vote);
}

/* Once all of this host's ranks have called. False until then. */
static bool begin(Host *host, Lease *lease) {
    double first_s = INFINITY, last_s = -INFINITY;
    int64_t called = 0, last_rank = 0;
    for (const Caller *caller = lease->callers; caller < lease->callers + lease->caller_count; caller++) {
        if (!caller->queued_bytes) continue;
        double called_s = first_queued(caller).called_s;
        if (called_s >= last_s) last_s = called_s, last_rank = caller->rank_id;
        first_s = fmin(first_s, called_s), called++;
    }
    /* A call that was queued behind another counts from that one's return. */
    first_s = fmax(first_s, lease->returned_s), last_s = fmax(last_s, lease->returned_s);
    lease->due_s = first_s + lease->running_s;
    if (called < lease->caller_count || lease->is_wanted) return false;
    Step *step = step_of(lease, lease->number);
    int is_whole = 0;
    step->first_called_s = first_s, step->called_s = last_s, step->last_rank = last_rank;
    bool is_held_up = host->spent_s > lease->spent_s + lease->most_away_s;
    if (is_held_up || !start_run(host, lease, step, &is_whole)) return want(host, lease), false;
    lease->stage = RUNNING, lease->due_s += lease->shapes[step->shape]->planned_s;
    host->open_steps++, host->active_s = last_s;
    if (is_whole) hold(host, lease);
    return true;
}

/* Rule 2. Only votes that were shared can commit a step without the root's orders: rules 6 and 7. */
static bool has_committed(Host *host, Lease *lease, const Step *step) {
    if (step->confirmers) return true;
    if (step->voters != first_hosts(lease->hosts)) return false;
    uint64_t balance = 0, tag = step->votes[lease->vote.source].tag;
    bool is_one_call = true;
    for (const Vote *vote = step->votes; vote < step->votes + lease->hosts; vote++)
        balance += vote->balance, is_one_call &= vote->tag == tag;
    if (is_one_call && !balance) return true;
    return want(host, lease), false;
}

/* Rule 3. */
static void confirm(Host *host, Lease *lease, Step *step) {
    if (!tell_clients(host, lease, &lease->decided)) return;
    lease->stage = CONFIRMED, step->confirmers |= 1ull << lease->vote.source;
    post(host, lease->confirmations_to, CONFIRMATION, &step->votes[lease->vote.source]);
}

static double called_s(const Vote *vote) { return vote->arrived_s - (double)vote->waited_us / 1e6; }

/* For telemetry. As the root times it, a step takes from the last host's call. */
static void count(const Host *host, const Lease *lease, const Step *step) {
    Shape *shape = lease->shapes[step->shape];
    double last_s = step->called_s;
    for (int64_t i = 0; i < lease->hosts; i++)
        if (step->voters >> i & 1) last_s = fmax(last_s, called_s(&step->votes[i]));
    int64_t bucket = 0;
    while (bucket < host->bucket_count && host->buckets_s[bucket] < step->committed_s - last_s) bucket++;
    shape->totals.steps++, shape->totals.buckets[bucket]++, shape->totals.took_s += step->committed_s - last_s;
    shape->totals.sent_bytes += step->sent_bytes, shape->totals.resends += step->resends;
    shape->totals.load_bytes += step->load_bytes;
}

/* For the search for sick hosts, which must see each kind of step in proportion to its time. */
static void sample(const Host *host, Lease *lease, const Step *step) {
    if (lease->vote.source || step->voters != first_hosts(lease->hosts) || lease->sample_count == TIMED_STEPS) return;
    if ((int64_t)(lease->returned_s / host->sample_gap_s) == (int64_t)(step->committed_s / host->sample_gap_s)) return;
    Timed *kept = &lease->samples[lease->sample_count++];
    kept->shape = step->shape, kept->previous_s = lease->returned_s, kept->committed_s = step->committed_s;
    for (int64_t i = 0; i < lease->hosts; i++) kept->called_s[i] = called_s(&step->votes[i]);
}

static void finish(Host *host, Lease *lease, Step *step) {
    step->resends = host->stop(host->pump, lease->run, step->log, true);
    tell_clients(host, lease, &lease->committed);
    short_free(host, lease->tables);
    host->active_s = step->committed_s = host->now(), host->open_steps--;
    count(host, lease, step), sample(host, lease, step);
    lease->spent_s = host->spent_s += step->committed_s - step->first_called_s;
    for (Caller *caller = lease->callers; caller < lease->callers + lease->caller_count; caller++) {
        caller->waited_s += step->committed_s - fmax(first_queued(caller).called_s, lease->returned_s);
        int64_t bytes = (int64_t)sizeof(Queued) + first_queued(caller).bytes;
        memmove(caller->queue, caller->queue + bytes, (size_t)(caller->queued_bytes -= bytes));
    }
    lease->returned_s = step->committed_s;
    if (!lease->leads) lease->call_began_s = step->first_called_s;
    lease->leads = lease->shapes[step->shape]->leads;
    lease->number++, lease->stage = WAITING, lease->run = NULL, lease->tables = NULL, lease->has_lost_frames = false;
}

/* Goes as far as what has come allows. */
static void advance(Host *host, Lease *lease) {
    while (lease->gone < 0 && (lease->stage != WAITING || begin(host, lease)) && lease->stage != RUNNING) {
        Step *step = step_of(lease, lease->number);
        if (!has_committed(host, lease, step)) return;
        if (lease->vote.can_reform) { /* rule 4 */
            if (lease->stage == HELD && (int64_t)lease->vote.source < lease->witnesses) confirm(host, lease, step);
            if (step->confirmers != first_hosts(lease->witnesses)) return;
        }
        finish(host, lease, step);
    }
}

static bool is_known(const Lease *lease, const uint8_t *packet, int length) {
    for (int64_t i = 0; i < lease->shape_count; i++)
        if (form_fits(&lease->shapes[i]->call, packet, length)) return true;
    return false;
}

int short_call(Host *host, int descriptor, const uint8_t *packet, int length) {
    for (Lease **each = host->leases; each < host->leases + host->lease_count; each++)
        for (Caller *caller = (*each)->callers; caller < (*each)->callers + (*each)->caller_count; caller++) {
            if (caller->descriptor != descriptor) continue;
            int64_t end = caller->queued_bytes + (int64_t)sizeof(Queued) + length;
            bool has_room = end <= QUEUE_BYTES && (!caller->queued_bytes || (*each)->queues);
            if (!has_room || !is_known(*each, packet, length)) return false;
            memcpy(caller->queue + caller->queued_bytes, &(Queued){host->now(), length}, sizeof(Queued));
            memcpy(caller->queue + end - length, packet, (size_t)length);
            caller->queued_bytes = end;
            advance(host, *each);
            return true;
        }
    return false;
}

int short_hear(Host *host, const uint8_t *datagram, int length, double arrived_s) {
    Vote word = {.arrived_s = arrived_s};
    int kind = read_datagram(datagram, length, &word);
    Lease *lease = NULL;
    for (int64_t i = 0; kind != NEITHER && i < host->lease_count; i++)
        if (host->leases[i]->vote.group == word.group) lease = host->leases[i];
    if (!lease || !short_is_sealed(host, datagram, length)) return false;
    const Vote *own = &lease->vote;
    uint64_t number = (uint64_t)lease->number;
    if (word.step < number) return true;
    if (word.source == own->source) return false;
    if (kind == CONFIRMATION) {
        bool is_due = word.step == number && lease->stage >= HELD && own->can_reform;
        if (!is_due || word.source >= (uint64_t)lease->witnesses) return false;
        step_of(lease, lease->number)->confirmers |= 1ull << word.source;
    } else {
        bool is_alike = word.shared && word.can_reform == own->can_reform && word.table_ready == own->table_ready;
        if (!is_alike || word.step > number + 1 || word.source >= (uint64_t)lease->hosts) return false;
        Step *step = step_of(lease, (int64_t)word.step);
        step->votes[word.source] = word, step->voters |= 1ull << word.source;
    }
    advance(host, lease);
    return true;
}

static bool take_event(Host *host, const Event *event) {
    for (int64_t i = 0; (event->kind == WHOLE || event->kind == LOST) && i < host->lease_count; i++) {
        Lease *lease = host->leases[i];
        if (!lease->run || (uint64_t)lease->serial != event->subject) continue;
        if (event->kind == LOST) lease->has_lost_frames = true, want(host, lease);
        else hold(host, lease), advance(host, lease);
        return true;
    }
    return false;
}

int short_collect(Host *host) {
    Event *next = host->kept_events + host->event_count;
    for (int left = host->events(host->pump, next, (int)(MAX_EVENTS - host->event_count)); left--; next++)
        if (!take_event(host, next)) host->kept_events[host->event_count++] = *next;
    return (int)host->event_count;
}

int short_events(Host *host, Event *events, int most) {
    int count = short_collect(host);
    count = count < most ? count : most;
    memcpy(events, host->kept_events, (size_t)count * sizeof(Event));
    memmove(host->kept_events, host->kept_events + count, (size_t)(host->event_count -= count) * sizeof(Event));
    return count;
}

double short_watch(Host *host) {
    double now_s = host->now(), next_s = INFINITY;
    for (int64_t i = 0; i < host->lease_count; i++) {
        Lease *lease = host->leases[i];
        if (lease->due_s <= now_s) want(host, lease);
        else next_s = fmin(next_s, lease->due_s);
    }
    return next_s;
}
