/* A leased group's steps, by rules 1 to 4 of agree/__init__.py.
 *
 * Whatever is not on that path makes the lease *wanted*, and is left for Python to judge.
 */
#include <math.h>
#include <string.h>

#include "short.h"

void want(Host *host, Lease *lease) { host->is_wanted = lease->is_wanted = true; }

/* Two steps in a row never share a place. */
Step *step_of(Lease *lease, int64_t number) {
    int zeros = __builtin_ctzll((uint64_t)number + 1);
    Step *step = &lease->steps[zeros < KEPT_STEPS ? zeros : KEPT_STEPS - 1];
    if (step->number != number) {
        *step = (Step){.number = number, .said = step->said, .votes = step->votes, .log = step->log, .lengths = step->lengths};
        memset(step->said, 0, (size_t)lease->hosts);
    }
    return step;
}

void note_word(Step *step, int kind, const Vote *word) {
    uint8_t *said = &step->said[word->source];
    if ((kind == VOTE || kind == CALLED) && !(*said >> VOTE & 1)) step->votes[word->source] = *word;
    step->is_awaited |= word->awaits == GO_AHEAD;
    step->counts[kind] += !(*said >> kind & 1);
    *said |= (uint8_t)(1 << kind);
}

/* False if one has gone. */
static bool tell_all(Host *host, Lease *lease, const uint8_t *message, int length) {
    for (int64_t i = 0; i < lease->caller_count; i++)
        if (!host->tell((int)lease->callers[i].descriptor, message, length)) lease->gone = i, want(host, lease);
    return lease->gone < 0;
}

static bool tell_clients(Host *host, Lease *lease, const Form *form) {
    uint8_t message[MESSAGE_BYTES];
    return tell_all(host, lease, message, fill_form(form, lease->number, message));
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
    Vote vote = step->votes[lease->vote.source];
    host->active_s = step->held_s = vote.arrived_s = host->now();
    vote.waited_us = (uint64_t)((step->held_s - step->called_s) * 1e6), vote.wary = lease->vote.wary;
    note_word(step, VOTE, &vote), lease->last_vote = vote;
    lease->stage = HELD, lease->due_s = fmax(lease->due_s, step->held_s + lease->patience_s);
    say(host, lease, lease->votes_to, VOTE, &vote), await_answer(host, lease);
}

static bool is_held_up(const Host *host, const Lease *lease) {
    return host->spent_s > lease->spent_s + lease->most_away_s && host->spent_s != lease->excused_s;
}

/* Once all of this host's ranks have called. False until then. */
static bool begin(Host *host, Lease *lease) {
    const Caller *first = NULL, *last = NULL;
    int64_t called = 0;
    for (const Caller *caller = lease->callers; caller < lease->callers + lease->caller_count; caller++) {
        if (!caller->queued_bytes) continue;
        if (!called || first_queued(caller).called_s < first_queued(first).called_s) first = caller;
        if (!called++ || first_queued(caller).called_s >= first_queued(last).called_s) last = caller;
    }
    /* A call that was queued behind another counts from that one's return. */
    double first_s = called ? fmax(first_queued(first).called_s, lease->returned_s) : INFINITY;
    lease->due_s = first_s + lease->patience_s;
    if (called < lease->caller_count || lease->is_wanted) return false;
    Step *step = step_of(lease, lease->number);
    int is_whole = 0;
    step->first_called_s = first_s, step->called_s = fmax(first_queued(last).called_s, lease->returned_s);
    if (is_held_up(host, lease) || !start_run(host, lease, step, &is_whole)) return want(host, lease), false;
    const Shape *shape = lease->shapes[step->shape];
    lease->stage = RUNNING, lease->due_s += shape->usual_s;
    if (step->number == lease->first) lease->renew_s = step->called_s + lease->age_s;
    host->open_steps++, host->active_s = step->called_s;
    Vote word = lease->vote;
    word.step = (uint64_t)step->number, word.tag = shape->tag, word.balance = step->balance;
    word.size = (uint64_t)step->size, word.last_rank = (uint64_t)last->rank_id, word.awaits = shape->is_paced ? GO_AHEAD : NOTHING;
    word.arrival[0] = (uint64_t)((step->called_s - first_s) * 1e6);
    if (step->number == lease->first) word.arrival[1] = first->away[0], memcpy(word.arrival + 2, last->away, sizeof last->away);
    note_word(step, CALLED, &word);
    if (shape->announces) say(host, lease, lease->root_by, CALLED, &word);
    if (shape->is_paced) await_answer(host, lease);
    if (is_whole) hold(host, lease);
    return true;
}

/* Whether all hosts' words are for one call and version, and every pair's counts match. */
static bool agree(Host *host, Lease *lease, const Step *step) {
    uint64_t balance = 0, tag = step->votes[lease->vote.source].tag;
    bool is_one_call = true;
    for (const Vote *vote = step->votes; vote < step->votes + lease->hosts; vote++)
        balance += vote->balance, is_one_call &= vote->tag == tag;
    if (is_one_call && !balance) return true;
    return want(host, lease), false;
}

static void mend_losses(Host *host, Lease *lease) {
    if (lease->has_lost_frames && (lease->has_lost_frames = !resend_refused(host, lease))) want(host, lease);
}

void go_ahead(Host *host, Lease *lease) {
    Step *step = step_of(lease, lease->number);
    const Shape *shape = lease->shapes[step->shape];
    if (step->go_s) return;
    step->go_s = host->now();
    if (!shape->is_paced) return;
    host->pace(host->pump, lease->run, 0, 0, INFINITY), mend_losses(host, lease);
    lease->due_s = fmax(lease->due_s, step->go_s + lease->patience_s + shape->usual_s);
    if (lease->stage == RUNNING) lease->again_s = INFINITY;
}

/* Rule 2. A host that has outgrown its version (rule 7) neither shares its vote nor says `Called`. */
static bool has_committed(Host *host, Lease *lease, const Step *step) {
    if (step->counts[CONFIRMATION]) return true;
    if (step->counts[VOTE] < lease->hosts) return false;
    bool may_have_outgrown = !lease->vote.shared && lease->shapes[step->shape]->recipe && step->counts[CALLED] < lease->hosts;
    return may_have_outgrown ? (want(host, lease), false) : agree(host, lease, step);
}

/* Rule 3. */
bool tell_decided(Host *host, Lease *lease) {
    if (lease->stage == HELD && tell_clients(host, lease, &lease->decided)) lease->stage = CONFIRMED, await_answer(host, lease);
    return lease->stage == CONFIRMED;
}

/* Beside the shortcut, or in its place. */
static bool gives_orders(const Host *host, const Lease *lease) {
    return !lease->vote.source && (!lease->vote.shared || host->now() < lease->wary_s);
}

/* Rule 4. */
static bool may_return(Host *host, Lease *lease, Step *step) {
    if (step->is_released) return true;
    if (!has_committed(host, lease, step)) return false;
    if (!lease->vote.can_reform) return true;
    const Vote *own = &step->votes[lease->vote.source];
    if ((int64_t)own->source < lease->witnesses && !(step->said[own->source] >> CONFIRMATION & 1)) {
        if (!tell_decided(host, lease)) return false;
        note_word(step, CONFIRMATION, own), say(host, lease, lease->confirmations_to, CONFIRMATION, own);
        if (gives_orders(host, lease)) give_orders(host, lease, lease->confirmers, lease->witnesses);
    }
    return step->counts[CONFIRMATION] == lease->witnesses;
}

static double called_s(const Vote *vote) { return vote->arrived_s - (double)vote->waited_us / 1e6; }

/* For telemetry. As the root times it, a step takes from the last host's call. */
static void count(const Host *host, const Lease *lease, const Step *step) {
    Shape *shape = lease->shapes[step->shape];
    double last_s = step->called_s;
    for (int64_t i = 0; i < lease->hosts; i++)
        if (step->said[i] >> VOTE & 1) last_s = fmax(last_s, called_s(&step->votes[i]));
    int64_t bucket = 0;
    while (bucket < host->bucket_count && host->buckets_s[bucket] < step->committed_s - last_s) bucket++;
    shape->totals.steps++, shape->totals.buckets[bucket]++, shape->totals.took_s += step->committed_s - last_s;
    shape->totals.sent_bytes += step->sent_bytes, shape->totals.resends += step->resends;
    shape->totals.load_bytes += step->load_bytes;
}

/* For the search for sick hosts, which must see each kind of step in proportion to its time. */
static void sample(const Host *host, Lease *lease, const Step *step) {
    if (lease->vote.source || step->counts[VOTE] < lease->hosts || lease->sample_count == TIMED_STEPS) return;
    if ((int64_t)(lease->returned_s / host->sample_gap_s) == (int64_t)(step->committed_s / host->sample_gap_s)) return;
    Timed *kept = &lease->samples[lease->sample_count++];
    kept->shape = step->shape, kept->previous_s = lease->returned_s, kept->committed_s = step->committed_s;
    for (int64_t i = 0; i < lease->hosts; i++)
        kept->called_s[i] = called_s(&step->votes[i]), kept->away_s[i] = (double)step->votes[i].arrival[2] / 1e6;
}

/* Once the pump has let go of the clients' buffers. */
static void tell_committed(Host *host, Lease *lease, Step *step) {
    Shape *shape = lease->shapes[step->shape];
    Progress now = {0}, *sum = &shape->totals.packed;
    if (shape->start->packing.links) host->progress(host->pump, lease->run, &now);
    step->resends = host->stop(host->pump, lease->run, step->log, true);
    sum->scarce_sent_bytes += now.scarce_sent_bytes, sum->saved_sent_bytes += now.saved_sent_bytes;
    sum->scarce_received_bytes += now.scarce_received_bytes, sum->saved_received_bytes += now.saved_received_bytes;
    sum->trips_s += now.trips_s, sum->lags_s += now.lags_s;
    uint8_t message[MESSAGE_BYTES];
    int64_t values[] = {step->number, now.scarce_sent_bytes, now.saved_sent_bytes};
    int length = now.scarce_sent_bytes ? 0 : fill_form(&lease->committed, step->number, message);
    for (int i = 0; now.scarce_sent_bytes && i < 3; i++) length += fill_form(&lease->saving[i], values[i], message + length);
    tell_all(host, lease, message, length);
}

/* Python has its turn when a step has just ended, since the next is then least likely to wait for it. */
static void renew(Host *host, double now_s) {
    for (Lease **each = host->leases; each < host->leases + host->lease_count; each++) {
        Lease *lease = *each;
        bool is_quiet = !host->open_steps && !lease->callers->queued_bytes;
        bool is_due = now_s > lease->renew_s + lease->age_s * !is_quiet;
        is_due |= is_quiet && lease->excused_s >= 0 && is_held_up(host, lease);
        if (lease->stage == WAITING && is_due) want(host, lease);
    }
}

static void finish(Host *host, Lease *lease, Step *step) {
    lease->number++, lease->stage = WAITING, lease->again_s = INFINITY;
    if (!lease->vote.shared && gives_orders(host, lease)) give_orders(host, lease, lease->members, lease->hosts);
    tell_committed(host, lease, step);
    if (lease->vote.shared && gives_orders(host, lease)) give_orders(host, lease, lease->members, lease->hosts);
    short_free(host, lease->tables);
    host->active_s = step->committed_s = host->now(), host->open_steps--;
    count(host, lease, step), sample(host, lease, step);
    lease->spent_s = host->spent_s += step->committed_s - step->first_called_s;
    for (Caller *caller = lease->callers; caller < lease->callers + lease->caller_count; caller++) {
        caller->waited_s += step->committed_s - fmax(first_queued(caller).called_s, lease->returned_s);
        int64_t bytes = (int64_t)sizeof(Queued) + first_queued(caller).bytes;
        memmove(caller->queue, caller->queue + bytes, (size_t)(caller->queued_bytes -= bytes));
    }
    lease->returned_s = lease->moved_s = step->committed_s, lease->excused_s = fmin(lease->excused_s, 0);
    if (!lease->leads) lease->call_began_s = step->first_called_s;
    lease->leads = lease->shapes[step->shape]->leads;
    lease->run = NULL, lease->tables = NULL, lease->has_lost_frames = false;
    renew(host, step->committed_s);
}

void advance(Host *host, Lease *lease) {
    while (lease->gone < 0 && (lease->stage != WAITING || begin(host, lease))) {
        Step *step = step_of(lease, lease->number);
        if (step->counts[CALLED] == lease->hosts && !step->go_s && agree(host, lease, step)) {
            go_ahead(host, lease), lease->moved_s = step->go_s;
            if (step->is_awaited) give_orders(host, lease, lease->members, lease->hosts);
        }
        if (lease->stage == RUNNING || !may_return(host, lease, step)) return;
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

static bool take_event(Host *host, const Event *event) {
    for (int64_t i = 0; (event->kind == WHOLE || event->kind == LOST) && i < host->lease_count; i++) {
        Lease *lease = host->leases[i];
        if (!lease->run || (uint64_t)lease->serial != event->subject) continue;
        const Step *step = step_of(lease, lease->number);
        lease->has_lost_frames |= event->kind == LOST;
        if (event->kind == WHOLE) hold(host, lease), advance(host, lease);
        else if (!lease->shapes[step->shape]->is_paced) want(host, lease);
        else if (step->go_s) mend_losses(host, lease);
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
        else if (lease->again_s <= now_s) say_again(host, lease);
        if (!lease->is_wanted) next_s = fmin(next_s, fmin(lease->due_s, lease->again_s));
    }
    return next_s;
}
