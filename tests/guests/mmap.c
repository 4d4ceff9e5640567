// Anonymous mappings are made, split, replaced and removed for all threads at once.
#include "faults.h"

static char *area;

static void map_and_fill(void) {
    area = map_pages(5, READ_WRITE);
    CHECK(all_bytes_are(area, 5 * PAGE, 0));
    memset(area, 'a', 5 * PAGE);
}

static void see_it_filled(void) { CHECK(all_bytes_are(area, 5 * PAGE, 'a')); }

static void see_holes(void) {
    for (int page = 0; page < 5; page++) {
        if (page % 2) CHECK_EQ(attempt(LOAD, area + page * PAGE + 7), UNMAPPED);
        else CHECK(all_bytes_are(area + page * PAGE, PAGE, 'a'));
    }
}

static void munmap_drops_every_copy(void) {
    join(start(map_and_fill));
    everywhere(see_it_filled);
    OK(munmap(area + PAGE, PAGE));
    OK(munmap(area + 3 * PAGE, 1));
    everywhere(see_holes);
}

static void see_middle_replaced(void) {
    CHECK(all_bytes_are(area, PAGE, 'a') && all_bytes_are(area + 4 * PAGE, PAGE, 'a'));
    CHECK(all_bytes_are(area + PAGE, 3 * PAGE, 0));
}

static void fixed_replaces_what_was_there(void) {
    int politely = ANONYMOUS | MAP_FIXED_NOREPLACE;
    CHECK_FAILS(mmap(area + PAGE, 2 * PAGE, READ_WRITE, politely, -1, 0), EEXIST);
    CHECK_EQ(mmap(area + PAGE, PAGE, READ_WRITE, politely, -1, 0), area + PAGE);
    CHECK_EQ(mmap(area + PAGE, 3 * PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0), area + PAGE);
    everywhere(see_middle_replaced);
}

static void shared_anonymous_is_plain_memory(void) {
    area = MUST(mmap(NULL, 5 * PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
    memset(area, 'a', 5 * PAGE);
    everywhere(see_it_filled);
}

// An address that one thread has just freed is soon given to another.
static void churn(long index) {
    for (long round = 0; round < 40; round++) {
        long count = 1 + (round + index) % 4;
        char *own = map_pages(count, READ_WRITE);
        CHECK(all_bytes_are(own, count * PAGE, 0));
        memset(own, index + 1, count * PAGE);
        sleep_ns(1);
        CHECK(all_bytes_are(own, count * PAGE, index + 1));
        OK(munmap(own, count * PAGE));
    }
}

static void bad_arguments_fail(void) {
    CHECK_FAILS(mmap(NULL, 0, PROT_READ, ANONYMOUS, -1, 0), EINVAL);
    CHECK_FAILS(mmap(NULL, PAGE, PROT_READ, MAP_ANONYMOUS, -1, 0), EINVAL);
    CHECK_FAILS(mmap(area + 1, PAGE, PROT_READ, ANONYMOUS | MAP_FIXED, -1, 0), EINVAL);
    CHECK_FAILS(mmap(NULL, 1L << 60, PROT_READ, ANONYMOUS, -1, 0), ENOMEM);
    CHECK_FAILS(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, 999, 0), EBADF);
    CHECK_FAILS(munmap(area + 1, PAGE), EINVAL);
    OK(munmap(area, PAGE));
    OK(munmap(area, PAGE));
    CHECK_FAILS(mprotect(area, PAGE, PROT_READ), ENOMEM);
    CHECK_FAILS(madvise(area, PAGE, MADV_DONTNEED), ENOMEM);
    CHECK_FAILS(msync(area, PAGE, MS_SYNC), ENOMEM);
}

int main(void) {
    RUN(munmap_drops_every_copy());
    RUN(fixed_replaces_what_was_there());
    RUN(shared_anonymous_is_plain_memory());
    RUN(in_parallel(churn));
    RUN(bad_arguments_fail());
}
