// A file that is read in order in large pieces, while it is also changed, moved in and replaced.
// memory: 16M

#include "guest.h"

enum { PIECE = 128 << 10, PIECES = 40, WORDS = PIECE / 4, STREAK = 12 };

static int file;
static uint32_t buffer[WORDS];

// Each word says where it is, and in which file.
static int make_file(const char *name, uint32_t mark) {
    int fd = create_file(name);
    for (uint32_t piece = 0; piece < PIECES; piece++) {
        for (uint32_t i = 0; i < WORDS; i++) buffer[i] = mark + piece * WORDS + i;
        CHECK_EQ(write(fd, buffer, PIECE), PIECE);
    }
    OK(close(fd));
    // Its times must be able to show a later change.
    sleep_ns(50 * MS);
    return MUST(open(name, O_RDONLY));
}

static void expect_piece(uint32_t piece, uint32_t mark) {
    CHECK_EQ(read(file, buffer, PIECE), PIECE);
    for (uint32_t i = 0; i < WORDS; i += 511) CHECK_EQ(buffer[i], mark + piece * WORDS + i);
}

static void read_a_streak(void) {
    OK(lseek(file, 0, SEEK_SET));
    for (int piece = 0; piece < STREAK; piece++) expect_piece(piece, 0);
}

static void it_ends_where_the_file_does(void) {
    read_a_streak();
    CHECK_EQ(lseek(file, 0, SEEK_CUR), STREAK * PIECE);
    CHECK_EQ(read(file, buffer, 4), 4);
    for (int piece = STREAK + 1; piece < PIECES; piece++) CHECK_EQ(read(file, buffer, PIECE), PIECE);
    CHECK_EQ(read(file, buffer, PIECE), PIECE - 4);
    CHECK_EQ(read(file, buffer, PIECE), 0);
}

static atomic_int times_read[PIECES];

static void read_some(long index) {
    static uint32_t buffers[THREADS][WORDS];
    uint32_t *own = buffers[index];
    while (MUST(read(file, own, PIECE))) {
        CHECK_EQ(own[WORDS - 1], own[0] + WORDS - 1);
        times_read[own[0] / WORDS]++;
    }
}

static void threads_get_each_piece_once(void) {
    read_a_streak();
    in_parallel(read_some);
    for (int piece = STREAK; piece < PIECES; piece++) CHECK_EQ(times_read[piece], 1);
}

static void a_bad_buffer_leaves_the_offset(void) {
    read_a_streak();
    CHECK_FAILS(read(file, map_pages(PIECE / PAGE, PROT_NONE), PIECE), EFAULT);
    expect_piece(STREAK, 0);
}

static void a_write_and_a_cut_are_seen(void) {
    int writer = MUST(open("first", O_WRONLY));
    read_a_streak();
    CHECK_EQ(pwrite(writer, "news", 4, STREAK * PIECE), 4);
    CHECK_EQ(read(file, buffer, PIECE), PIECE);
    OK(memcmp(buffer, "news", 4));
    sleep_ns(50 * MS);
    read_a_streak();
    OK(ftruncate(writer, STREAK * PIECE + 8));
    CHECK_EQ(read(file, buffer, PIECE), 8);
}

static void the_descriptor_counts_and_not_the_name(void) {
    int other = make_file("second", 1 << 30);
    OK(close(make_file("first", 0)));
    read_a_streak();
    OK(rename("second", "first"));
    for (int piece = STREAK; piece < 2 * STREAK; piece++) expect_piece(piece, 0);
    MUST(dup2(other, file));
    for (int piece = 0; piece < 2 * STREAK; piece++) expect_piece(piece, 1 << 30);
}

int main(void) {
    file = make_file("first", 0);
    RUN(it_ends_where_the_file_does());
    RUN(threads_get_each_piece_once());
    RUN(a_bad_buffer_leaves_the_offset());
    RUN(a_write_and_a_cut_are_seen());
    RUN(the_descriptor_counts_and_not_the_name());
}
