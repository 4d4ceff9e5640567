/* Cells and batons.
 *
 * A cell's owner notes in its ledger, on another page, when it begins and finishes each version. A
 * reader looks at the ledger before and after, and so knows which versions it may see: an older one
 * is a stale read. The owner checks a cell before it writes the next version, so a lost or repeated
 * store never goes unseen. */
#include "memtest.h"

#include <unistd.h>

/* With many more candidates than this, almost any byte would pass. */
enum { MAX_VERSIONS_IN_A_READ = 32 };

/* Holds a copy of every baton, so that the file's content passes between threads as well. */
static struct { int file; } ALONE copies;

/* Reads `cell` into `bytes`, which may itself be contended, and checks it. */
static void observe(struct thread *self, const struct cell *cell, const struct access *load,
                    uint8_t *bytes) {
    const struct span *span = &cell->span;
    typeof(self->ledger[0]) *entry = &threads[cell->owner].ledger[span->id];
    uint64_t oldest = LOAD(entry->done);
    load->copy(self, bytes, span->start, span->length);
    uint64_t newest = LOAD(entry->begun);
    if (oldest > 0 && sabotaged(self, STALE_READ))
        fill_span(span, oldest - 1, bytes);

    if (oldest < self->last_version[span->id] || newest < oldest)
        violation("time ran backwards", entry,
                  "thread %d's ledger for span %lu showed version %lu, then %lu, then %lu",
                  cell->owner, span->id, self->last_version[span->id], oldest, newest);
    self->last_version[span->id] = oldest;
    self->overlapped_reads += newest > oldest;
    if (newest - oldest < MAX_VERSIONS_IN_A_READ)
        check_bytes(span, bytes, oldest, newest, load->name);
    else
        self->unchecked_reads++;
}

void read_cell(struct thread *self, const struct site *site) {
    uint8_t bytes[MAX_LENGTH];
    observe(self, &site->cells[below(&self->random, CELLS_PER_SITE)], any_load(self), bytes);
}

/* The first that this thread owns, going on from a random cell of the site. */
static const struct cell *own_cell(struct thread *self, const struct site *site) {
    for (size_t id = site->cells[below(&self->random, CELLS_PER_SITE)].span.id;;
         id = (id + 1) % CELLS) {
        const struct cell *cell = &sites[id / CELLS_PER_SITE].cells[id % CELLS_PER_SITE];
        if (cell->owner == self->index)
            return cell;
    }
}

void write_cell(struct thread *self, const struct site *site) {
    const struct span *span = &own_cell(self, site)->span;
    uint64_t version = self->ledger[span->id].done;
    check_span(self, span, version);
    /* Linger sometimes, so that the store finds its page gone instead of always finding it shared.
     */
    if (below(&self->random, 2))
        read_cell(self, site);
    STORE(self->ledger[span->id].begun, version + 1);
    write_span(self, span, version + 1);
    STORE(self->ledger[span->id].done, version + 1);
}

static void save_copy(const struct span *span) {
    require(pwrite(copies.file, span->start, span->length, span->id * span->length) ==
                (ssize_t)span->length,
            "pwrite");
}

static void check_copy(const struct span *span, uint64_t version) {
    require(pread(copies.file, span->start, span->length, span->id * span->length) ==
                (ssize_t)span->length,
            "pread");
    check_bytes(span, span->start, version, version,
                "pread of the copy that the last holder saved");
}

void open_baton_file(void) {
    copies.file = scratch_file();
    for (int site = 0; site < SITES; site++)
        save_copy(&sites[site].baton.span);
}

/* Copies a cell straight onto the baton. If both straddle, one `movsq` needs four contended pages
 * at once. */
static void relay_cell(struct thread *self, const struct site *site) {
    static const struct access relay = {"rep movsq onto a baton", copy_by_words};
    const struct cell *cell = &sites[(site - sites + SITES - 1) % SITES].cells[0];
    if (cell->span.length <= site->baton.span.length)
        observe(self, cell, &relay, site->baton.span.start);
}

void pass_baton(struct thread *self, const struct site *site) {
    const struct span *span = &site->baton.span;
    struct baton_state *state = site->baton.state;
    bool locked = !sabotaged(self, BROKEN_LOCK);
    if (locked)
        pthread_mutex_lock(&state->lock);
    uint64_t version = state->version;
    check_span(self, span, version);
    if (!locked)
        usleep(1000);
    if (below(&self->random, 2))
        relay_cell(self, site);
    else
        check_copy(span, version);
    write_span(self, span, version + 1);
    save_copy(span);
    uint64_t at_the_end = LOAD(state->version);
    if (at_the_end != version)
        violation("two holders", state, "a baton went from version %lu to %lu under our lock",
                  version, at_the_end);
    state->version = version + 1;
    if (locked)
        pthread_mutex_unlock(&state->lock);
}

void audit_spans(struct thread *self, const struct site *site) {
    for (const struct cell *cell = site->cells; cell < site->cells + CELLS_PER_SITE; cell++)
        check_span(self, &cell->span, threads[cell->owner].ledger[cell->span.id].done);
    check_span(self, &site->baton.span, site->baton.state->version);
}
