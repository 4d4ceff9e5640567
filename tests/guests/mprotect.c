// Protection binds every thread as soon as mprotect returns, and never costs a page its data.
// linkages: pie no-pie musl-static
#include "faults.h"

#define RETURN_INSTRUCTION ((char)0xc3)

static char *area, *middle;
static int current;

static void try_every_access(void) {
    CHECK_EQ(attempt(LOAD, middle), current & PROT_READ ? NO_FAULT : FORBIDDEN);
    CHECK_EQ(attempt(STORE, middle), current & PROT_WRITE ? NO_FAULT : FORBIDDEN);
    CHECK_EQ(attempt(EXECUTE, middle), current & PROT_EXEC ? NO_FAULT : FORBIDDEN);
    CHECK_EQ(attempt(STORE, middle - 1), NO_FAULT);
    CHECK_EQ(attempt(STORE, middle + PAGE), NO_FAULT);
    if (current & PROT_READ) CHECK(all_bytes_are(area, 3 * PAGE, RETURN_INSTRUCTION));
}

static void binds(int protection) {
    OK(mprotect(middle, PAGE, current = protection));
    everywhere(try_every_access);
}

static void untouched_pages_are_guarded_too(void) {
    char *none = map_pages(1, PROT_NONE), *read_only = map_pages(1, PROT_READ);
    CHECK_EQ(attempt(LOAD, none), FORBIDDEN);
    CHECK_EQ(attempt(STORE, read_only), FORBIDDEN);
    CHECK(all_bytes_are(read_only, PAGE, 0));
    CHECK_EQ(attempt(STORE, read_only), FORBIDDEN);
}

static void the_program_is_protected(void) {
    CHECK_EQ(attempt(STORE, "a constant"), FORBIDDEN);
    CHECK_EQ(attempt(STORE, binds), FORBIDDEN);
    CHECK_EQ(attempt(LOAD, NULL), UNMAPPED);
}

static void syscalls_obey_it(void) {
    int fd = create_file("data");
    write_text(fd, "text");
    CHECK_FAILS(pread(fd, map_pages(1, PROT_READ), 4, 0), EFAULT);
    CHECK_FAILS(write(fd, map_pages(1, PROT_NONE), 4), EFAULT);
    CHECK_FAILS(open(map_pages(1, PROT_NONE), O_RDONLY), EFAULT);
    OK(close(fd));
}

static void count_until_stopped(void) {
    while (attempt(STORE, middle) == NO_FAULT) continue;
}

static void stops_a_running_writer(void) {
    OK(mprotect(middle, PAGE, READ_WRITE));
    pthread_t writer = start(count_until_stopped);
    sleep_ns(5 * MS);
    OK(mprotect(middle, PAGE, PROT_READ));
    join(writer);
}

int main(void) {
    area = map_pages(3, READ_WRITE);
    middle = area + PAGE;
    memset(area, RETURN_INSTRUCTION, 3 * PAGE);
    RUN(binds(READ_WRITE));
    RUN(binds(PROT_NONE));
    RUN(binds(PROT_READ));
    RUN(binds(PROT_READ | PROT_EXEC));
    RUN(binds(PROT_NONE));
    RUN(binds(READ_WRITE | PROT_EXEC));
    RUN(everywhere(untouched_pages_are_guarded_too));
    RUN(everywhere(the_program_is_protected));
    RUN(everywhere(syscalls_obey_it));
    RUN(everywhere(stops_a_running_writer));
}
