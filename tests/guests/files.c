// There is one descriptor table: each step here runs in a new thread, on what the last one left.
// linkages: pie musl-static
#include "guest.h"
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <sys/uio.h>

static int fd, copy;

static void creates(void) {
    umask(022);
    fd = MUST(open("file", O_RDWR | O_CREAT | O_EXCL, 0666));
    write_text(fd, "hello");
    CHECK_FAILS(open("file", O_RDWR | O_CREAT | O_EXCL, 0666), EEXIST);
    CHECK_FAILS(open("absent", O_RDONLY), ENOENT);
}

static void writes_vectors(void) {
    struct iovec parts[] = {{", ", 2}, {"", 0}, {"world", 5}};
    CHECK_EQ(writev(fd, parts, 3), 7);
    CHECK_EQ(pwrite(fd, "H", 1, 0), 1);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 12);
    CHECK(file_holds(fd, "Hello, world"));
}

static void duplicates(void) {
    copy = MUST(dup(fd));
    CHECK_EQ(copy, fd + 1);
    CHECK_EQ(dup3(fd, 40, O_CLOEXEC), 40);
    CHECK_EQ(fcntl(fd, F_DUPFD, 40), 41);
    CHECK_EQ(dup2(fd, 41), 41);
    CHECK(fcntl(40, F_GETFD) == FD_CLOEXEC && fcntl(41, F_GETFD) == 0);
    CHECK_EQ(lseek(40, -5, SEEK_END), 7);
}

static void duplicates_share_offset_and_flags(void) {
    char front[3] = {0}, back[9] = {0};
    CHECK_EQ(readv(copy, (struct iovec[]){{front, 2}, {back, 8}}, 2), 5);
    CHECK(!strcmp(front, "wo") && !strcmp(back, "rld"));
    CHECK_EQ(read(fd, back, 1), 0);
    OK(fcntl(41, F_SETFL, O_APPEND));
    CHECK_EQ(fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND), O_RDWR | O_APPEND);
    OK(close(copy));
}

static void reuses_the_lowest_number(void) {
    CHECK_FAILS(close(copy), EBADF);
    CHECK_EQ(open("file", O_RDONLY), copy);
    CHECK_FAILS(write(copy, "x", 1), EBADF);
    CHECK_FAILS(lseek(copy, -1, SEEK_SET), EINVAL);
}

static void truncates_and_syncs(void) {
    OK(ftruncate(fd, 5));
    write_text(fd, "!");
    OK(fsync(fd));
    OK(fdatasync(fd));
    OK(posix_fadvise(fd, 0, 0, POSIX_FADV_SEQUENTIAL));
    CHECK(file_holds(copy, "Hello!"));
}

static void describes(void) {
    struct stat by_name, by_descriptor;
    struct statfs file_system;
    OK(futimens(fd, (struct timespec[]){{1000, 0}, {2000, 0}}));
    OK(stat("file", &by_name));
    OK(fstat(fd, &by_descriptor));
    CHECK_EQ(by_name.st_ino, by_descriptor.st_ino);
    CHECK_EQ(by_name.st_mode, S_IFREG | 0644);
    CHECK(by_name.st_size == 6 && by_name.st_mtime == 2000);
    OK(statfs(".", &file_system));
    CHECK(file_system.f_bsize > 0);
    OK(access("file", R_OK | W_OK));
    CHECK_FAILS(ioctl(fd, TCGETS, (char[64]){0}), ENOTTY);
}

static void takes_locks(void) {
    OK(flock(fd, LOCK_EX));
    OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK}));
}

static void wait_for_lock(void) { OK(flock(copy, LOCK_SH)); }

// flock belongs to the open file; a record lock belongs to the process, whichever thread took it.
static void meets_locks(void) {
    CHECK_FAILS(flock(copy, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    OK(fcntl(copy, F_SETLK, &(struct flock){.l_type = F_RDLCK}));
    pthread_t waiter = start(wait_for_lock);
    sleep_ns(5 * MS);
    OK(flock(40, LOCK_UN));
    join(waiter);
}

static void moves_megabytes_in_one_call(void) {
    long words = 1500 * 1000 / sizeof(long), size = words * sizeof(long);
    long *out = malloc(size), *in = malloc(size);
    for (long i = 0; i < words; i++) out[i] = i;
    int large = create_file("large");
    CHECK_EQ(write(large, out, size), size);
    CHECK_EQ(pread(large, in, size, 0), size);
    OK(memcmp(in, out, size));
}

#define STEP(step) RUN(join(start(step)))

int main(void) {
    STEP(creates);
    STEP(writes_vectors);
    STEP(duplicates);
    STEP(duplicates_share_offset_and_flags);
    STEP(reuses_the_lowest_number);
    STEP(truncates_and_syncs);
    STEP(describes);
    STEP(takes_locks);
    STEP(meets_locks);
    STEP(moves_megabytes_in_one_call);
}
