// A long run of small reads or writes may be served on the caller's node. Whatever comes after one
// must still see the one true file and offset.
// cases: calls exit crash=134 kill=137 exec
// output: left
// children: yes
#include "guest.h"
#include <sys/sendfile.h>

#define WORDS 40000L
#define STREAK 40
#define WORD ((long)sizeof(long))

static int fd;
// The word that `fd` is at. Each word of a file holds its own position.
static long next;

static void read_streak(void) {
    REPEAT(STREAK) {
        long word;
        CHECK_EQ(read(fd, &word, WORD), WORD);
        CHECK_EQ(word, next++);
    }
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), next * WORD);
}

static void write_streak(void) {
    for (long end = next + STREAK; next < end; next++) CHECK_EQ(write(fd, &next, WORD), WORD);
}

static long word_at(int file, long position) {
    long word;
    CHECK_EQ(pread(file, &word, WORD, position * WORD), WORD);
    return word;
}

static long next_word(int file) {
    long word;
    CHECK_EQ(read(file, &word, WORD), WORD);
    return word;
}

static long words_in(const char *name) {
    struct stat status;
    OK(stat(name, &status));
    return status.st_size / WORD;
}

static void begin_writing(const char *name) {
    unlink(name);
    fd = create_file(name);
    next = 0;
    write_streak();
}

static void begin_reading(void) {
    static long words[WORDS];
    for (long i = 0; i < WORDS; i++) words[i] = i;
    unlink("in");
    fd = create_file("in");
    CHECK_EQ(pwrite(fd, words, sizeof words, 0), sizeof words);
    next = 0;
    read_streak();
}

static void offset_is_shared(void) {
    begin_reading();
    everywhere(read_streak);
    int twin = MUST(dup(fd));
    read_streak();
    CHECK_EQ(next_word(twin), next++);
    read_streak();
    OK(close(fd));
    CHECK_EQ(next_word(twin), next);
}

static void seeks(void) {
    begin_reading();
    CHECK_FAILS(lseek(fd, -WORDS * WORD, SEEK_CUR), EINVAL);
    for (long jump = 1; jump < WORDS / 2; jump *= -7) {
        read_streak();
        next = labs(next + jump);
        CHECK_EQ(lseek(fd, next * WORD, SEEK_SET), next * WORD);
    }
    read_streak();
    for (long i = 0; i < STREAK; i++) CHECK_EQ(word_at(fd, 1000 + i), 1000 + i);
    read_streak();
}

static void bad_buffer(void) {
    begin_reading();
    char *page = map_pages(2, READ_WRITE);
    OK(mprotect(page + PAGE, PAGE, PROT_NONE));
    CHECK_FAILS(read(fd, page + PAGE, WORD), EFAULT);
    read_streak();
}

static void changes_ahead(void) {
    long odd = -1;
    begin_reading();
    int other = MUST(open("in", O_RDWR));
    CHECK_EQ(pwrite(other, &odd, WORD, next++ * WORD), WORD);
    CHECK_EQ(next_word(fd), odd);

    read_streak();
    OK(truncate("in", next * WORD));
    CHECK_EQ(read(fd, &odd, WORD), 0);

    begin_reading();
    MUST(open("in", O_WRONLY | O_TRUNC));
    CHECK_EQ(read(fd, &odd, WORD), 0);

    begin_reading();
    long *words =
        MUST(mmap(NULL, WORDS * WORD, READ_WRITE, MAP_SHARED, MUST(open("in", O_RDWR)), 0));
    read_streak();
    words[next] = odd;
    CHECK_EQ(next_word(fd), odd);
}

static void grows_at_the_end(void) {
    static char block[PAGE];
    begin_reading();
    while (MUST(read(fd, block, PAGE)) > 0) continue;
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), WORDS * WORD);
    OK(system("printf more >> in"));
    CHECK_EQ(read(fd, block, PAGE), 4);
}

static void number_is_reused(void) {
    long word;
    begin_reading();
    MUST(dup2(MUST(open("/dev/null", O_RDONLY)), fd));
    CHECK_EQ(read(fd, &word, WORD), 0);

    begin_writing("out");
    OK(syscall(SYS_close_range, fd, fd, 0));
    CHECK_FAILS(write(fd, &word, WORD), EBADF);
    CHECK_EQ(words_in("out"), next);
}

static void writes_are_seen(void) {
    begin_writing("out");
    int other = MUST(open("out", O_RDONLY));
    everywhere(write_streak);
    CHECK_EQ(words_in("out"), next);
    write_streak();
    CHECK_EQ(word_at(other, next - 1), next - 1);
    write_streak();
    CHECK_EQ(lseek(other, 0, SEEK_END), next * WORD);
    write_streak();
    CHECK_EQ(sendfile(create_file("copy"), other, &(off_t){0}, MIB), next * WORD);
    write_streak();
    long *words = MUST(mmap(NULL, next * WORD, PROT_READ, MAP_PRIVATE, other, 0));
    for (long i = 0; i < next; i++) CHECK_EQ(words[i], i);

    begin_writing("out");
    OK(utimensat(AT_FDCWD, "out", (struct timespec[]){{1, 0}, {1, 0}}, 0));
    struct stat status;
    OK(fstat(fd, &status));
    CHECK_EQ(status.st_mtime, 1);
}

static void children_share(void) {
    char command[100];
    begin_reading();
    int input = MUST(dup(0));
    MUST(dup2(fd, 0));
    read_streak();
    OK(system("dd bs=8 count=1 of=/dev/null status=none"));
    next++;
    read_streak();
    MUST(dup2(input, 0));

    begin_writing("out");
    sprintf(command, "test $(wc -c < out) = %ld", next * WORD);
    OK(system(command));
}

int main(int argc, char **argv) {
    CHECK(argc > 1);
    begin_writing("left");
    if (!strcmp(argv[1], "crash")) abort();
    if (!strcmp(argv[1], "kill")) raise(SIGKILL);
    if (!strcmp(argv[1], "exit")) _exit(0);
    if (!strcmp(argv[1], "exec")) {
        MUST(fcntl(fd, F_SETFD, FD_CLOEXEC));
        write_streak();
        MUST(execl("/bin/cp", "cp", "/etc/passwd", "copy", NULL));
    }
    RUN(offset_is_shared());
    RUN(seeks());
    RUN(bad_buffer());
    RUN(changes_ahead());
    RUN(grows_at_the_end());
    RUN(number_is_reused());
    RUN(writes_are_seen());
    RUN(children_share());
}
