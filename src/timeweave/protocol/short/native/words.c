/* What the hosts of a leased group say to each other, and how they make up for a lost datagram.
 *
 * A member that waits says its words again, and the root answers one that is behind with its orders.
 * A root that waits for the commit reminds the hosts whose word it lacks. All of these go by every way.
 */
#include <math.h>

#include "short.h"

enum { MOST_GAPS = 8 }; /* times the first, between two repeats */

static void post(Host *host, Targets to, const uint8_t *datagram, int length) {
    if (to.count) host->post(to.packed, (int)to.count, datagram, length);
}

static Targets spares_to(Lease *lease, int64_t position) { return lease->spares[position][lease->turns[position]++ % TURNS]; }

static void say_by(Host *host, Lease *lease, Targets to, bool by_all_ways, int kind, const Vote *word) {
    uint8_t datagram[MESSAGE_BYTES];
    int length = to.count ? write_word(host, kind, word, datagram) : 0;
    post(host, to, datagram, length);
    if (by_all_ways) post(host, spares_to(lease, 0), datagram, length);
}

void say(Host *host, Lease *lease, Targets to, int kind, const Vote *word) {
    say_by(host, lease, to, host->now() < lease->wary_s, kind, word);
}

/* The root's present view. It is only for hosts that have reached the lease's first step: any step
 * before that may have changed the version, or have needed a label (rules 6 and 7). */
static int write_view(Host *host, Lease *lease, uint64_t reminder, uint8_t *datagram) {
    bool has_decided = lease->stage == CONFIRMED;
    Orders orders = {lease->vote.group, ++lease->orders, (uint64_t)lease->number - !has_decided, reminder, .witnessed = !has_decided};
    orders.go_ahead = lease->stage != WAITING && !has_decided && step_of(lease, lease->number)->go_s;
    orders.wants_copies = host->now() < lease->wary_s;
    return write_orders(host, &orders, datagram);
}

void give_orders(Host *host, Lease *lease, Targets to, int64_t hosts) {
    uint8_t datagram[MESSAGE_BYTES];
    int length = write_view(host, lease, NO_REMINDER, datagram);
    post(host, to, datagram, length);
    if (host->now() < lease->wary_s)
        for (int64_t i = 1; i < hosts; i++) post(host, spares_to(lease, i), datagram, length);
}

static void beware(const Host *host, Lease *lease) { lease->wary_s = host->now() + lease->wary_for_s; }

/* The root's. Full queues lose a few words, which repeats make up for more cheaply than copies do. */
static void note_loss(const Host *host, Lease *lease, const Vote *word) {
    Step *step = step_of(lease, lease->number);
    note_word(step, LOSS, &(Vote){.source = word->source});
    if (step->counts[LOSS] > lease->calm_losses) beware(host, lease);
}

void await_answer(Host *host, Lease *lease) {
    lease->moved_s = host->now(), lease->gap_s = lease->repeat_s;
    lease->again_s = lease->moved_s + lease->gap_s;
}

/* Whether a question or a reminder may have passed, on its way, what this host said at that time. */
static bool has_crossed(const Lease *lease, double said_s, double arrived_s) { return arrived_s < said_s + lease->repeat_s / 4; }

/* A member's. The question comes first, so that the root can tell whether it has lost the rest. */
static void ask(Host *host, Lease *lease) {
    const Step *step = step_of(lease, lease->number);
    Vote word = step->votes[lease->vote.source];
    word.awaits = lease->shapes[step->shape]->is_paced && !step->go_s ? GO_AHEAD : COMMIT;
    word.asks = true, word.wary = lease->vote.wary;
    say_by(host, lease, lease->root_by, true, CALLED, &word);
    if (lease->stage >= HELD) say_by(host, lease, lease->root_by, true, lease->stage == HELD ? VOTE : CONFIRMATION, &word);
}

/* The root's. Those that have returned by a shortcut will say nothing more by themselves. */
static void remind(Host *host, Lease *lease) {
    const Step *step = step_of(lease, lease->number);
    bool has_decided = lease->stage == CONFIRMED;
    if (!has_decided && (lease->stage != HELD || lease->vote.can_reform || !lease->vote.shared)) return;
    if (!has_decided && lease->number == lease->first && !step->go_s) return want(host, lease);
    uint8_t datagram[MESSAGE_BYTES];
    int length = write_view(host, lease, LACKING, datagram);
    for (int64_t i = 1; i < (has_decided ? lease->witnesses : lease->hosts); i++)
        if (!(step->said[i] >> (has_decided ? CONFIRMATION : VOTE) & 1)) post(host, spares_to(lease, i), datagram, length);
}

void say_again(Host *host, Lease *lease) {
    lease->again_s = host->now() + (lease->gap_s = fmin(2 * lease->gap_s, MOST_GAPS * lease->repeat_s));
    (lease->vote.source ? ask : remind)(host, lease);
}

/* The root's. One answer serves all the copies of a question. */
static void answer(Host *host, Lease *lease, const Vote *question) {
    Step *step = (int64_t)question->step < lease->number ? NULL : step_of(lease, (int64_t)question->step);
    if (step && !(step->said[question->source] >> (question->awaits == COMMIT ? VOTE : CALLED) & 1)) note_loss(host, lease, question);
    bool has_news = !step || (question->awaits == GO_AHEAD && step->go_s);
    double *answered_s = &lease->answered_s[question->source], news_s = step ? step->go_s : lease->returned_s;
    if (!has_news || has_crossed(lease, fmax(news_s, *answered_s), question->arrived_s)) return;
    uint8_t datagram[MESSAGE_BYTES];
    note_loss(host, lease, question), *answered_s = host->now();
    post(host, spares_to(lease, (int64_t)question->source), datagram, write_view(host, lease, COPIED, datagram));
}

static bool hear_word(Host *host, Lease *lease, int kind, const Vote *word) {
    const Vote *own = &lease->vote;
    uint64_t number = (uint64_t)lease->number;
    if (word->source >= (uint64_t)lease->hosts || word->step > number + (kind != CONFIRMATION)) return false;
    if (word->asks && own->source) return false;
    if (word->asks && word->step < (uint64_t)lease->first) return has_crossed(lease, lease->lent_s, word->arrived_s);
    if (word->asks) answer(host, lease, word);
    if (word->step < number) return true;
    if (word->source == own->source || (kind == CALLED && own->source)) return false;
    if (kind == CONFIRMATION && (lease->stage < HELD || !own->can_reform)) return false;
    if (kind == CONFIRMATION && word->source >= (uint64_t)lease->witnesses) return lease->stage == CONFIRMED;
    /* A root that keeps its vote to itself may be about to change the version (rule 6). */
    bool is_alike = word->shared == own->shared && word->can_reform == own->can_reform && word->table_ready == own->table_ready;
    if (kind == VOTE && !is_alike) return false;
    if (word->wary && !own->source) note_loss(host, lease, word);
    Step *step = step_of(lease, (int64_t)word->step);
    if (kind == CONFIRMATION && !step->counts[kind]) await_answer(host, lease); /* the rest are due at once */
    note_word(step, kind, word);
    return true;
}

/* The root lacks this host's word for a step: its vote, or else its confirmation. */
static void heed(Host *host, Lease *lease, const Orders *reminder) {
    Vote word = lease->last_vote;
    if (word.step != reminder->committed + reminder->witnessed) return;
    word.wary = lease->vote.wary = true, beware(host, lease);
    say_by(host, lease, lease->root_by, true, reminder->witnessed ? VOTE : CONFIRMATION, &word);
}

static bool obey(Host *host, Lease *lease, const Orders *orders, double arrived_s) {
    if (orders->serial <= lease->orders) return true;
    uint64_t number = (uint64_t)lease->number;
    bool has_committed = orders->committed == number, is_lacking = orders->reminder == LACKING;
    if (!orders->is_plain || orders->committed > number) return false;
    if (has_committed && (lease->stage < HELD || orders->outgrown)) return false;
    if (is_lacking && orders->committed + orders->witnessed < (uint64_t)lease->first) return has_crossed(lease, lease->lent_s, arrived_s);
    lease->orders = orders->serial;
    Step *step = step_of(lease, lease->number);
    bool goes = orders->committed + 1 == number && orders->go_ahead && lease->stage != WAITING && !step->go_s;
    bool has_news = has_committed ? orders->witnessed || lease->stage == HELD : goes && lease->shapes[step->shape]->is_paced;
    lease->vote.wary |= orders->reminder && has_news;
    if (orders->wants_copies || (orders->reminder && has_news)) beware(host, lease);
    if (goes) go_ahead(host, lease);
    if (has_committed && orders->witnessed) step->is_released = true;
    else if (has_committed && has_news && tell_decided(host, lease)) say(host, lease, lease->root_by, CONFIRMATION, &lease->last_vote);
    else if (is_lacking && lease->gone < 0 && !has_crossed(lease, lease->moved_s, arrived_s)) heed(host, lease, orders);
    return true;
}

int short_hear(Host *host, const uint8_t *datagram, int length, double arrived_s) {
    Vote word = {.arrived_s = arrived_s};
    Orders orders = {0};
    int kind = read_datagram(datagram, length, &word, &orders);
    Lease *lease = NULL;
    for (int64_t i = 0; kind != OTHER && i < host->lease_count; i++)
        if (host->leases[i]->vote.group == (kind == ORDERS ? orders.group : word.group)) lease = host->leases[i];
    if (!lease || !short_is_sealed(host, datagram, length)) return false;
    if (kind == ORDERS ? !lease->vote.source || !obey(host, lease, &orders, arrived_s) : !hear_word(host, lease, kind, &word)) return false;
    advance(host, lease);
    return true;
}
