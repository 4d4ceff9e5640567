// A shared mapping and the calls on its file see each other at once, with no msync.
// children: yes
#include "guest.h"

static char *view;
static int fd;

// All threads work in one page: each stores beside bytes that the others are writing.
static void store_and_write(long index) {
    char *mine = view + 2 * index;
    for (char round = 1; round <= 20; round++) {
        char seen[2];
        mine[0] = round;
        CHECK_EQ(pwrite(fd, &round, 1, 2 * index + 1), 1);
        CHECK_EQ(mine[1], round);
        CHECK_EQ(pread(fd, seen, 2, 2 * index), 2);
        CHECK(all_bytes_are(seen, 2, round));
    }
}

static void truncation_clears_what_it_cuts(void) {
    memset(view, 'x', 3 * PAGE);
    OK(ftruncate(fd, PAGE + 10));
    CHECK(all_bytes_are(view + PAGE + 10, PAGE - 10, 0));
    OK(ftruncate(fd, 3 * PAGE));
    CHECK(all_bytes_are(view, PAGE + 10, 'x') && all_bytes_are(view + PAGE + 10, 2 * PAGE - 10, 0));
    write_text(create_file("data"), "anew");
    OK(strcmp(view, "anew"));
}

static void a_read_only_view_sees_appends(void) {
    int log = create_file("log");
    write_text(log, "one");
    char *text = MUST(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, log, 0));
    OK(strcmp(text, "one"));
    write_text(MUST(open("log", O_WRONLY | O_APPEND)), " two");
    OK(strcmp(text, "one two"));
    OK(munmap(text, PAGE));
}

static void a_child_sees_the_stores(void) {
    memcpy(view, "mine", 4);
    OK(system("grep -q mine data"));
}

int main(void) {
    fd = create_file("data");
    OK(ftruncate(fd, 3 * PAGE));
    view = MUST(mmap(NULL, 3 * PAGE, READ_WRITE, MAP_SHARED, fd, 0));
    RUN(in_parallel(store_and_write));
    RUN(join(start(truncation_clears_what_it_cuts)));
    RUN(everywhere(a_read_only_view_sees_appends));
    RUN(a_child_sees_the_stores());
}
