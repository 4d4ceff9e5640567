/* Mapping changes, between pages that other threads are using.
 *
 * Each holder first checks what the last one left: the contents, and that forbidden accesses fault.
 * It is usually another thread, which may still have a copy or a permission from before the change.
 * Once the plots are open, nothing here lets the kernel choose an address, so nothing else lands in
 * their holes. */
#include "memtest.h"

#include <setjmp.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>

enum { READ_WRITE = PROT_READ | PROT_WRITE, WORDS = PAGE / 8 };

static __thread sigjmp_buf after_fault;
static __thread volatile uint8_t *volatile probed;

static void on_fault(int signal, siginfo_t *info, void *context __attribute__((unused))) {
    if (signal != SIGSEGV || !probed || info->si_addr != probed)
        violation("unexpected fault", info->si_addr, "%s, code %d", strsignal(signal),
                  info->si_code);
    siglongjmp(after_fault, 1);
}

static void expect_fault(struct thread *self, uint8_t *page, bool store, const char *state) {
    probed = page + below(&self->random, PAGE);
    if (sigsetjmp(after_fault, 1) == 0) {
        if (store)
            *probed = 0;
        else
            (void)*probed;
        violation("missing fault", (void *)probed, "a %s succeeded on a page that is %s",
                  store ? "store" : "load", state);
    }
    probed = NULL;
    self->expected_faults++;
}

void open_plots(void) {
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
    require(sigaction(SIGSEGV, &action, NULL) == 0 && sigaction(SIGBUS, &action, NULL) == 0,
            "sigaction");
    for (int site = 0; site < SITES; site++)
        require(munmap(sites[site].plots[0].vacant, PLOTS_PER_SITE * PLOT_PAGES * PAGE) == 0,
                "munmap");
}

static void check_contents(const struct plot *plot) {
    for (int page = 0; page < plot->pages; page++) {
        const uint64_t *words = (uint64_t *)(plot->here + page * PAGE);
        for (int word = 0; word < WORDS; word++) {
            uint64_t found = LOAD(words[word]), expected = plot->stamps[page] * (2 * word + 1);
            if (found != expected)
                violation("wrong page", &words[word], "a plot holds 0x%016lx instead of 0x%016lx",
                          found, expected);
        }
    }
}

static void check_plot(struct thread *self, const struct plot *plot) {
    if (plot->protection & PROT_READ)
        check_contents(plot);
    int page = below(&self->random, PLOT_PAGES);
    bool store = below(&self->random, 2);
    if (page >= plot->pages)
        expect_fault(self, plot->here + page * PAGE, store, "unmapped");
    else if (plot->protection == PROT_NONE)
        expect_fault(self, plot->here + page * PAGE, store, "inaccessible");
    else if (plot->protection == PROT_READ)
        expect_fault(self, plot->here + page * PAGE, true, "read-only");
    else if (below(&self->random, 4) == 0)
        expect_fault(self, plot->vacant + page * PAGE, store, "unmapped or moved away");
}

static void forget(struct plot *plot, int first, int end) {
    while (first < end)
        plot->stamps[first++] = 0;
}

static void protect(struct thread *self, struct plot *plot, int protection) {
    if (!sabotaged(self, IGNORED_PROTECTION) || protection > plot->protection)
        require(mprotect(plot->here, plot->pages * PAGE, protection) == 0, "mprotect");
    plot->protection = protection;
}

static void stamp(struct thread *self, struct plot *plot) {
    if (plot->protection != READ_WRITE)
        protect(self, plot, READ_WRITE);
    for (int page = below(&self->random, plot->pages); page < plot->pages; page++) {
        plot->stamps[page] = below(&self->random, UINT64_MAX);
        for (int word = 0; word < WORDS; word++)
            ((uint64_t *)(plot->here + page * PAGE))[word] = plot->stamps[page] * (2 * word + 1);
    }
}

static void restrict_access(struct thread *self, struct plot *plot) {
    protect(self, plot, below(&self->random, 2) ? PROT_READ : PROT_NONE);
}

static void discard(struct thread *self, struct plot *plot) {
    int first = below(&self->random, plot->pages),
        count = 1 + below(&self->random, plot->pages - first);
    if (!sabotaged(self, KEPT_PAGE))
        require(madvise(plot->here + first * PAGE, count * PAGE, MADV_DONTNEED) == 0, "madvise");
    forget(plot, first, first + count);
}

/* Over whatever is there, if the plot was not unmapped first. */
static void map_afresh(struct thread *self __attribute__((unused)), struct plot *plot) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    require(mmap(plot->here, PLOT_PAGES * PAGE, READ_WRITE, flags, -1, 0) == plot->here, "mmap");
    plot->pages = PLOT_PAGES;
    plot->protection = READ_WRITE;
    forget(plot, 0, PLOT_PAGES);
}

static void unmap(struct thread *self __attribute__((unused)), struct plot *plot) {
    require(munmap(plot->here, plot->pages * PAGE) == 0, "munmap");
    plot->pages = 0;
}

/* Grows or shrinks the plot, in place or while moving it to its other address. */
static void remap(struct thread *self, struct plot *plot) {
    int pages = 1 + below(&self->random, PLOT_PAGES);
    bool moves = below(&self->random, 2);
    uint8_t *target = moves ? plot->vacant : plot->here;
    int flags = moves ? MREMAP_MAYMOVE | MREMAP_FIXED : 0;
    require(mremap(plot->here, plot->pages * PAGE, pages * PAGE, flags, target) == target,
            "mremap");
    if (moves)
        plot->vacant = plot->here;
    plot->here = target;
    forget(plot, plot->pages, pages);
    plot->pages = pages;
}

void change_plot(struct thread *self, const struct site *site) {
    static void (*const changes[])(struct thread *, struct plot *) = {
        stamp, stamp, stamp, stamp, restrict_access, discard, map_afresh, unmap, remap, remap,
    };
    struct plot *plot = &site->plots[below(&self->random, PLOTS_PER_SITE)];
    pthread_mutex_lock(&plot->lock);
    check_plot(self, plot);
    (plot->pages == 0 ? map_afresh : changes[below(&self->random, COUNT(changes))])(self, plot);
    if (below(&self->random, 4) == 0)
        check_plot(self, plot);
    pthread_mutex_unlock(&plot->lock);
}
