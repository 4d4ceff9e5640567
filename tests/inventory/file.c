// One regular file: its content, names, descriptors, locks, seals and mapping.
#include "inventory.h"
#include <sys/file.h>

enum { BLOCK = 256 << 10, NAMES = 3, DESCRIPTORS = 4, WINDOW = BLOCK + 2 * PAGE };

typedef struct {
    int directory;
    char names[NAMES][256];
    // The first can write, and the last only looks for the others' locks. All are -1 if it is
    // closed.
    int fds[DESCRIPTORS];
    // Where its bytes are: all before is a hole.
    long start;
    char *mapping;
    bool is_shared, is_memfd;
} File;

static int open_again(int fd, int flags) {
    char name[32];
    sprintf(name, "/proc/self/fd/%d", fd);
    return MUST(open(name, flags));
}

static void link_again(File *file, int index) {
    char from[32], *name = file->names[index];
    sprintf(from, "/proc/self/fd/%d", file->fds[0]);
    memset(name, 0, sizeof file->names[0]);
    memset(name, ONE_OF('a', ' ', 0xff), ONE_OF(1, 9, 255));
    name[0] = '0' + index;
    MUST(linkat(AT_FDCWD, from, file->directory, name, AT_SYMLINK_FOLLOW));
}

static void remove_name(File *file, int index) {
    if (file->names[index][0]) MUST(unlinkat(file->directory, file->names[index], 0));
    file->names[index][0] = 0;
}

static int open_by_name(File *file, int flags) {
    for (int i = 0; i < NAMES; i++)
        if (file->names[i][0]) return MUST(openat(file->directory, file->names[i], flags));
    return -1;
}

static void scribble(File *file, int fd) {
    static char bytes[WINDOW];
    long size = ONE_OF(0, 1, PAGE, BLOCK - 1, BLOCK, BLOCK + 1);
    fill_from(bytes, size, below(1L << 62), 0);
    if (coin()) MUST(ftruncate(fd, file->start + ONE_OF(0, PAGE + 1, BLOCK, WINDOW)));
    EXPECT(pwrite(fd, bytes, size, file->start + below(PAGE)) == size);
    if (!below(4)) fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, file->start, PAGE);
    if (!below(4)) MUST(futimens(fd, (struct timespec[]){{1, 2}, {below(1L << 31), 999999999}}));
}

static void lock(File *file) {
    int fd = file->fds[0];
    if (coin()) MUST(flock(fd, ONE_OF(LOCK_SH, LOCK_EX, LOCK_UN)));
    for (int i = below(4); i > 0; i--) {
        long start = below(8), kind = ONE_OF(F_RDLCK, F_WRLCK, F_UNLCK);
        struct flock range = {.l_type = kind, .l_start = start, .l_len = start == 7 ? 0 : 1};
        MUST(fcntl(fd, start % 2 ? F_SETLK : F_OFD_SETLK, &range));
    }
}

static void close_all(File *file) {
    for (int i = 0; i < DESCRIPTORS; i++) {
        if (file->fds[i] >= 0) MUST(close(file->fds[i]));
        file->fds[i] = -1;
    }
}

static int create(File *file) {
    if ((file->is_memfd = !below(5)))
        return MUST(memfd_create("scratch", ONE_OF(0, MFD_ALLOW_SEALING)));
    if (!below(4)) return MUST(openat(file->directory, ".", O_RDWR | O_TMPFILE, 0600));
    strcpy(file->names[0], "first");
    return MUST(openat(file->directory, "first", O_RDWR | O_CREAT | O_NOFOLLOW, 0600));
}

static void *make(const Place *place) {
    File *file = NEW(File);
    file->directory = place->directory;
    file->start = ONE_OF(0, 0, 0, BLOCK - PAGE, 1L << 32);
    int fd = file->fds[0] = create(file);
    MUST(fchmod(fd, ONE_OF(0600, 0755, 01644)));
    scribble(file, fd);
    for (int i = 1; i < NAMES && !file->is_memfd; i++)
        if (coin()) link_again(file, i);
    int flags = ONE_OF(O_RDONLY, O_WRONLY | O_APPEND, O_RDWR | O_SYNC | O_NONBLOCK, O_PATH);
    file->fds[1] = open_again(fd, flags | ONE_OF(0, O_CLOEXEC));
    file->fds[2] = MUST(fcntl(fd, ONE_OF(F_DUPFD, F_DUPFD_CLOEXEC), below(500)));
    file->fds[3] = open_again(fd, O_RDWR);
    for (int i = 0; i < NAMES; i++)
        if (!below(3)) remove_name(file, i);
    if (!below(4)) {
        file->is_shared = coin();
        MUST(ftruncate(fd, file->start + WINDOW));
        int sharing = file->is_shared ? MAP_SHARED : MAP_PRIVATE;
        file->mapping =
            MUST(mmap(NULL, 2 * PAGE, PROT_READ | PROT_WRITE, sharing, fd, file->start));
        file->mapping[0] = 'm';
        if (file->is_shared) MUST(msync(file->mapping, 2 * PAGE, MS_SYNC));
    }
    if (file->is_memfd && coin())
        fcntl(fd, F_ADD_SEALS, ONE_OF(F_SEAL_WRITE, F_SEAL_GROW | F_SEAL_SHRINK, F_SEAL_SEAL));
    if (below(4)) lock(file);
    else close_all(file);
    return file;
}

static void note_locks(int probe) {
    for (int start = 0; start < 9; start++) {
        struct flock range = {.l_type = F_WRLCK, .l_start = start, .l_len = 1};
        MUST(fcntl(probe, F_OFD_GETLK, &range));
        note("lock %d from %ld for %ld", range.l_type, range.l_start, range.l_len);
    }
    int shared = flock(probe, LOCK_SH | LOCK_NB), exclusive = flock(probe, LOCK_EX | LOCK_NB);
    MUST(flock(probe, LOCK_UN));
    note("flock gives %d and %d; seals %x", shared, exclusive, fcntl(probe, F_GET_SEALS));
}

static void observe(void *item) {
    static char bytes[WINDOW];
    File *file = item;
    for (int i = 0; i < NAMES; i++)
        if (file->names[i][0]) note_name(file->directory, file->names[i]);
    note_name(file->directory, ".");
    if (file->mapping) note("mapped %lx", fnv(FNV_START, file->mapping, 2 * PAGE));
    bool is_open = file->fds[0] >= 0;
    for (int i = 0; i < DESCRIPTORS && is_open; i++)
        note_descriptor(file->fds[i]), note_name(file->fds[i], "");
    if (is_open) note_locks(file->fds[3]);
    int fd = is_open ? file->fds[0] : open_by_name(file, O_RDONLY);
    if (fd < 0) return;
    note("content %lx", fnv(FNV_START, bytes, MUST(pread(fd, bytes, WINDOW, file->start))));
    if (!is_open) MUST(close(fd));
}

static void change(void *item) {
    File *file = item;
    bool is_open = file->fds[0] >= 0;
    int fd = is_open ? file->fds[0] : open_by_name(file, O_RDWR), index = below(NAMES);
    if (fd < 0) return;
    if (file->mapping) {
        file->mapping[below(2 * PAGE)]++;
        if (file->is_shared) MUST(msync(file->mapping, 2 * PAGE, MS_SYNC));
    } else if (!file->is_memfd || fcntl(fd, F_GET_SEALS) <= F_SEAL_SEAL) {
        scribble(file, fd);
    }
    MUST(lseek(fd, ONE_OF(0, 1, 1L << 40), SEEK_SET));
    if (is_open) lock(file);
    else MUST(close(fd));
    if (coin()) return remove_name(file, index);
    char *name = file->names[index], old[256];
    strcpy(old, name);
    if (*name) name[0] ^= 0x40, MUST(renameat(file->directory, old, file->directory, name));
}

static void give_up(void *item) {
    File *file = item;
    for (int i = 0; i < NAMES; i++) remove_name(file, i);
    if (file->mapping) MUST(munmap(file->mapping, 2 * PAGE));
    close_all(file);
}

const Kind file_kind = {"file", make, observe, change, give_up};
