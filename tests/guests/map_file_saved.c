// Every store to a shared mapping reaches its file, however the pages came to be there and however
// the program ends.
// cases: return abort=134 last_thread
// output: kept
#include "guest.h"

enum { PAGES = 80, LEN = PAGES * PAGE };
static char *view;
static int fd;

static void map_it(int protection) {
    view = MUST(mmap(NULL, LEN, protection, MAP_SHARED, fd, 0));
}

static char in_file(long at) {
    char byte;
    CHECK_EQ(pread(fd, &byte, 1, at), 1);
    return byte;
}

static void old_bytes_can_be_put_back(void) {
    view[5] = 'a';
    OK(msync(view, LEN, MS_SYNC));
    view[5] = 0;
    CHECK_EQ(in_file(5), 0);

    CHECK_EQ(pwrite(fd, "b", 1, 5), 1);
    view[5] = 0;
    CHECK_EQ(in_file(5), 0);

    view[PAGE] = 'c';
    OK(ftruncate(fd, 0));
    OK(ftruncate(fd, LEN));
    CHECK_EQ(view[PAGE], 0);
    view[PAGE] = 'c';
    CHECK_EQ(in_file(PAGE), 'c');

    OK(mprotect(view, LEN, PROT_READ));
    CHECK_EQ(pwrite(fd, "d", 1, PAGE), 1);
    CHECK_EQ(view[PAGE], 'd');
    OK(mprotect(view, LEN, READ_WRITE));
    view[PAGE] = 'c';
    OK(munmap(view, LEN));
    CHECK_EQ(in_file(PAGE), 'c');
    map_it(READ_WRITE);
}

static void count_or_replace(long index) {
    volatile long *counter = (long *)(view + 3 * index * PAGE + 64);
    REPEAT(20) {
        if (index == 0) OK(madvise(view, LEN, MADV_DONTNEED));
        if (index == 1) MUST(mmap(view, LEN, READ_WRITE, MAP_SHARED | MAP_FIXED, fd, 0));
        ++*counter;
        sleep_ns(MS / 2);
    }
    CHECK_EQ(*counter, 20);
}

static void a_private_view_keeps_its_stores(void) {
    int other = create_file("private");
    write_text(other, "old");
    char *copy = MUST(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, other, 0));
    CHECK_EQ(copy[0], 'o');
    CHECK_EQ(pwrite(other, "n", 1, 0), 1);
    CHECK_EQ(copy[0], 'n');
    OK(mprotect(copy, PAGE, READ_WRITE));
    copy[1] = 'x';
    OK(mprotect(copy, PAGE, PROT_READ));
    CHECK_EQ(pwrite(other, "abc", 3, 0), 3);
    CHECK(!strcmp(copy, "nxd"));
}

static void a_writable_view_shows_writes_to_its_other_pages(void) {
    int other = create_file("copied");
    OK(ftruncate(other, 3 * PAGE));
    volatile char *copy = MUST(mmap(NULL, 3 * PAGE, READ_WRITE, MAP_PRIVATE, other, 0));
    CHECK_EQ(copy[0], 0);
    copy[2 * PAGE] = 0;
    for (long page = 0; page < 3; page++) CHECK_EQ(pwrite(other, "w", 1, page * PAGE), 1);
    CHECK_EQ(copy[0], 'w');
    CHECK_EQ(copy[2 * PAGE], 0);
}

static void nothing(void) {}

static void make_threads(void) {
    for (;;) join(start(nothing));
}

static void store_last(void) {
    sleep_ns(20 * MS);
    view[LEN - 1] = 'z';
    syscall(SYS_exit, 0);
}

int main(int count, char **arguments) {
    CHECK_EQ(count, 2);
    fd = create_file("kept");
    OK(ftruncate(fd, LEN));
    map_it(READ_WRITE);
    RUN(old_bytes_can_be_put_back());
    RUN(in_parallel(count_or_replace));
    RUN(a_private_view_keeps_its_stores());
    RUN(a_writable_view_shows_writes_to_its_other_pages());
    if (!strcmp(arguments[1], "last_thread")) {
        start(store_last);
        syscall(SYS_exit, 0);
    }
    REPEAT(3) start(make_threads);
    sleep_ns(10 * MS);
    view[LEN - 1] = 'z';
    if (!strcmp(arguments[1], "abort")) abort();
}
