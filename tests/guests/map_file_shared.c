// Stores through a shared mapping reach the file, by msync, munmap or exit.
// output: at-exit
#include "faults.h"

static char *view;
static int fd;

static void map_new_file(const char *name) {
    fd = create_file(name);
    OK(ftruncate(fd, THREADS * PAGE));
    view = MUST(mmap(NULL, (THREADS + 1) * PAGE, READ_WRITE, MAP_SHARED, fd, 0));
}

static void fill_own_page(long index) { memset(view + index * PAGE, 'a' + index, PAGE); }

static void read_the_file(void) {
    char page[PAGE];
    for (int i = 0; i < THREADS; i++) {
        CHECK_EQ(pread(fd, page, PAGE, i * PAGE), PAGE);
        CHECK(all_bytes_are(page, PAGE, 'a' + i));
    }
}

static void msync_writes_back(void) {
    map_new_file("synced");
    in_parallel(fill_own_page);
    OK(msync(view, THREADS * PAGE, MS_SYNC));
    everywhere(read_the_file);
    CHECK_EQ(attempt(STORE, view + THREADS * PAGE), PAST_END_OF_FILE);
}

static void munmap_writes_back(void) {
    map_new_file("unmapped");
    in_parallel(fill_own_page);
    OK(munmap(view, (THREADS + 1) * PAGE));
    everywhere(read_the_file);
}

static void needs_a_writable_descriptor(void) {
    int read_only = MUST(open("unmapped", O_RDONLY));
    CHECK_FAILS(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, read_only, 0), EACCES);
    char *page = MUST(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, read_only, PAGE));
    CHECK(all_bytes_are(page, PAGE, 'b'));
    CHECK_EQ(attempt(STORE, page), FORBIDDEN);
    CHECK_FAILS(mprotect(page, PAGE, READ_WRITE), EACCES);
}

int main(void) {
    RUN(msync_writes_back());
    RUN(munmap_writes_back());
    RUN(everywhere(needs_a_writable_descriptor));
    map_new_file("at-exit");
    in_parallel(fill_own_page);
}
