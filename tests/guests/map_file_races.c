// Calls on a file race with other threads that map it, fault it in and unmap it.
// cases: fill save discard
#include "guest.h"

enum { PAGES = 48, ROUNDS = 200 };

static int fd;
static atomic_bool done;
static const volatile long *view;

static void *map_file(int protection) {
    return MUST(mmap(NULL, PAGES * PAGE, protection, MAP_SHARED, fd, 0));
}

// The other threads' calls, each of which must bring the file and its mappings into step.
static void read_it_all(long index) {
    static char buffers[THREADS][PAGES * PAGE];
    while (!done) MUST(pread(fd, buffers[index], PAGES * PAGE, 0));
}

static void write_a_byte(long index) {
    while (!done) MUST(pwrite(fd, "x", 1, index * PAGE));
}

// A fault brings in the page's neighbours too, and must not bring back what they used to hold.
static void write_and_look(long index) {
    for (long round = 1; round <= ROUNDS; round++) {
        MUST(pwrite(fd, &round, sizeof round, index * PAGE));
        if ((round + index) % 2) CHECK_EQ(view[index * PAGE / sizeof round], round);
    }
}

static void fill(void) {
    view = map_file(PROT_READ);
    in_parallel(write_and_look);
}

// Uses the addresses that a mapping has just left.
static void reuse_addresses(void) {
    char *memory = map_pages(PAGES, READ_WRITE);
    memset(memory, 'm', PAGES * PAGE);
    sleep_ns(MS);
    CHECK(all_bytes_are(memory, PAGES * PAGE, 'm'));
    OK(munmap(memory, PAGES * PAGE));
}

static void save(void) {
    for (long round = 1, saved; round <= ROUNDS / 4; round++) {
        long *mapped = map_file(READ_WRITE);
        sleep_ns(round % 4 * MS);
        *mapped = round;
        OK(munmap(mapped, PAGES * PAGE));
        reuse_addresses();
        MUST(pread(fd, &saved, sizeof saved, 0));
        CHECK_EQ(saved, round);
    }
}

static void discard(void) {
    REPEAT(ROUNDS / 2) {
        OK(munmap(map_file(PROT_READ), PAGES * PAGE));
        reuse_addresses();
    }
}

static void beside(void (*others)(long), void (*test)(void)) {
    struct team team;
    start_team(&team, others);
    test();
    done = true;
    join_team(&team);
}

int main(int count, char **arguments) {
    CHECK_EQ(count, 2);
    fd = create_file("data");
    OK(ftruncate(fd, PAGES * PAGE));
    if (!strcmp(arguments[1], "fill")) RUN(fill());
    if (!strcmp(arguments[1], "save")) RUN(beside(read_it_all, save));
    if (!strcmp(arguments[1], "discard")) RUN(beside(write_a_byte, discard));
}
