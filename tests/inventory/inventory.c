#include "inventory.h"
#include <signal.h>
#include <sys/resource.h>

static const char USAGE[] = "usage: inventory FILE [-kMIB], in an empty directory\n"
                            "It ends once FILE exists. -k is as for the ledger.\n";

// Crowded items take seconds to observe, so each has a thread of its own.
enum { ITEMS = 30, SMALL_ITEMS = 28, CROWD = 2000, REST_US = 1000 };

// The process itself is one more. Those that can be crowded come first.
static const Kind *const KINDS[] = {&tree_kind,   &epoll_kind,  &descriptors_kind, &memory_kind,
                                    &signal_kind, &timers_kind, &threads_kind,     &file_kind,
                                    &file_kind,   &file_kind,   &input_kind,       &pipe_kind,
                                    &socket_kind, &counter_kind};
enum { KIND_COUNT = sizeof KINDS / sizeof *KINDS, CROWDED_KINDS = 7 };

typedef struct {
    Place place;
    const Kind *kind;
    void *item;
    char *seen;
} Entry;

static Entry entries[ITEMS];
static int crowd;
static _Atomic bool is_over;

static void make(Entry *entry) {
    int number = entry->place.number;
    bool is_small = number < SMALL_ITEMS;
    entry->place.count = is_small ? below(6) : crowd;
    // It starts with one of each.
    if (number == 0) entry->kind = &process_kind;
    else if (!entry->kind && number <= KIND_COUNT) entry->kind = KINDS[number - 1];
    else entry->kind = KINDS[below(is_small ? KIND_COUNT : CROWDED_KINDS)];
    entry->item = entry->kind->make(&entry->place);
    entry->seen = take_notes(entry->kind->observe, entry->item);
}

static void compare(Entry *entry) {
    char *seen = entry->seen, *now = take_notes(entry->kind->observe, entry->item);
    size_t line = 0;
    for (size_t i = 0; seen[i] && seen[i] == now[i]; i++)
        if (seen[i] == '\n') line = i + 1;
    if (strcmp(seen, now)) {
        dprintf(STDERR_FILENO, "ledger broken: %s %d was `%s`, and is `%s`\n", entry->kind->name,
                entry->place.number, strtok(seen + line, "\n"), strtok(now + line, "\n"));
        _exit(1);
    }
    free(now);
}

static void give_up(Entry *entry) {
    entry->kind->give_up(entry->item);
    free(entry->item);
    free(entry->seen);
}

static void *visit(void *argument) {
    Entry *entry = argument;
    compare(entry);
    long fate = below(8);
    if (fate == 0) {
        give_up(entry);
        make(entry);
    } else if (fate < 3 && entry->kind->change) {
        entry->kind->change(entry->item);
        free(entry->seen);
        entry->seen = take_notes(entry->kind->observe, entry->item);
    }
    return NULL;
}

static void *tend_crowd(void *entry) {
    for (make(entry); !is_over; usleep(100 * REST_US)) visit(entry);
    compare(entry);
    give_up(entry);
    return NULL;
}

static const char *name_of(const Entry *entry) {
    static char name[16];
    sprintf(name, "item-%d", entry->place.number);
    return name;
}

static void prepare(void) {
    struct rlimit limit;
    MUST(getrlimit(RLIMIT_NOFILE, &limit));
    limit.rlim_cur = limit.rlim_max < 65536 ? limit.rlim_max : 65536;
    MUST(setrlimit(RLIMIT_NOFILE, &limit));
    crowd = limit.rlim_cur / 8 < CROWD ? limit.rlim_cur / 8 : CROWD;
    sigset_t all;
    sigfillset(&all);
    sigdelset(&all, SIGTERM), sigdelset(&all, SIGINT), sigdelset(&all, SIGSEGV);
    pthread_sigmask(SIG_SETMASK, &all, NULL);
    signal(SIGPIPE, SIG_IGN);
    open_output();
}

int main(int argc, char **argv) {
    size_t kept_size = 0;
    if (argc != 2 && (argc != 3 || sscanf(argv[2], "-k%zu", &kept_size) != 1))
        return fputs(USAGE, stderr), 2;
    char *kept = map((kept_size <<= 20) + PAGE);
    fill(kept, kept_size, 1);
    pthread_t tenders[ITEMS];
    prepare();
    int home = MUST(open(".", O_PATH));
    for (Entry *entry = entries; entry < entries + ITEMS; entry++) {
        int number = entry->place.number = entry - entries;
        MUST(mkdirat(home, name_of(entry), 0700));
        entry->place.directory = MUST(openat(home, name_of(entry), O_PATH));
        if (number < SMALL_ITEMS) make(entry);
        else EXPECT(!pthread_create(&tenders[number], NULL, tend_crowd, entry));
    }
    for (long step = 0; faccessat(home, argv[1], F_OK, 0) != 0; step++) {
        // A new thread may be on another node.
        Entry *entry = &entries[step % SMALL_ITEMS];
        pthread_t visitor;
        EXPECT(!pthread_create(&visitor, NULL, visit, entry) && !pthread_join(visitor, NULL));
        publish("%s %lx", entry->kind->name, below(1L << 62));
        usleep(REST_US);
    }
    is_over = true;
    for (Entry *entry = entries; entry < entries + ITEMS; entry++) {
        if (entry->place.number < SMALL_ITEMS) compare(entry), give_up(entry);
        else
            while (pthread_tryjoin_np(tenders[entry->place.number], NULL))
                publish("waiting"), usleep(100 * REST_US);
        MUST(unlinkat(home, name_of(entry), AT_REMOVEDIR));
    }
    EXPECT(is_filled(kept, kept_size, 1));
    publish("end");
}
