// A private mapping shows the file, keeps its stores to itself, and ends where the file does.
#include "faults.h"

#define TAIL 100

static char *view;
static int fd;

// Page n of the file is filled with 'a' + n, and the last is partial.
static void make_file(void) {
    char page[PAGE];
    fd = create_file("data");
    for (int n = 0; n <= THREADS + 1; n++) {
        long length = n <= THREADS ? PAGE : TAIL;
        CHECK_EQ(write(fd, memset(page, 'a' + n, PAGE), length), length);
    }
}

static void see_the_file(void) {
    char *last = view + THREADS * PAGE;
    for (int i = 0; i < THREADS; i++) CHECK(all_bytes_are(view + i * PAGE, PAGE, 'b' + i));
    CHECK(all_bytes_are(last, TAIL, 'b' + THREADS) && all_bytes_are(last + TAIL, PAGE - TAIL, 0));
    CHECK_EQ(attempt(LOAD, last + PAGE), PAST_END_OF_FILE);
    CHECK_EQ(attempt(STORE, last + PAGE + 9), PAST_END_OF_FILE);
}

static void scribble(long index) { view[index * PAGE] = '!'; }

static void see_scribbles(void) {
    for (int i = 0; i < THREADS; i++) {
        char in_file;
        CHECK(view[i * PAGE] == '!' && view[i * PAGE + 1] == 'b' + i);
        CHECK_EQ(pread(fd, &in_file, 1, (i + 1) * PAGE), 1);
        CHECK_EQ(in_file, 'b' + i);
    }
}

static void stores_stay_private(void) {
    in_parallel(scribble);
    everywhere(see_scribbles);
}

static void discarding_shows_the_file_again(void) {
    OK(madvise(view, THREADS * PAGE, MADV_DONTNEED));
    everywhere(see_the_file);
}

static void map_from_second_page(void) {
    view = MUST(mmap(NULL, (THREADS + 2) * PAGE, READ_WRITE, MAP_PRIVATE, fd, PAGE));
}

static void outlives_descriptor_and_name(void) {
    join(start(map_from_second_page));
    OK(close(fd));
    OK(unlink("data"));
    write_text(create_file("data"), "another file with the same name and descriptor");
    everywhere(see_the_file);
}

int main(void) {
    make_file();
    map_from_second_page();
    RUN(everywhere(see_the_file));
    RUN(stores_stay_private());
    RUN(discarding_shows_the_file_again());
    RUN(outlives_descriptor_and_name());
}
