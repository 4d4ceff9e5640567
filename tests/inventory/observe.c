// Drawing at random, and writing down what can be seen.
#include "inventory.h"
#include <poll.h>
#include <stdarg.h>
#include <sys/ioctl.h>
#include <sys/random.h>

static __thread FILE *notes;

// Never from a seed: a step that is run again must differ from the attempt that was undone.
long below(long limit) {
    uint64_t number;
    EXPECT(getrandom(&number, sizeof number, 0) == sizeof number);
    return number % limit;
}

bool coin(void) { return below(2); }

void fill_from(char *bytes, size_t size, uint64_t seed, uint64_t at) {
    for (size_t i = 0; i < size; i++) bytes[i] = mix(seed, at + i);
}

void note(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vfprintf(notes, format, arguments);
    va_end(arguments);
    fputc('\n', notes);
}

char *take_notes(void (*observe)(void *), void *item) {
    char *text;
    size_t size;
    notes = open_memstream(&text, &size);
    observe(item);
    fclose(notes);
    return text;
}

// Not the time of access, nor how much of the disk it takes.
void note_name(int directory, const char *name) {
    struct statx it;
    MUST(statx(directory, name, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH, STATX_ALL, &it));
    note("%.20s: inode %u:%u:%llu, mode %o, owner %u:%u, links %u", name, it.stx_dev_major,
         it.stx_dev_minor, it.stx_ino, it.stx_mode, it.stx_uid, it.stx_gid, it.stx_nlink);
    // Others' use of a device shows in its times.
    if (S_ISCHR(it.stx_mode)) return;
    note("size %llu, modified %lld.%u, changed %lld.%u, born %lld.%u",
         S_ISDIR(it.stx_mode) ? 0 : it.stx_size, it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec,
         it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec, it.stx_btime.tv_sec, it.stx_btime.tv_nsec);
}

void note_descriptor(int fd) {
    char name[32], path[4096] = {0};
    sprintf(name, "/proc/self/fd/%d", fd);
    MUST(readlink(name, path, sizeof path - 1));
    // Not whether there is room: a restore may pack the bytes more tightly.
    struct pollfd watched = {fd, POLLIN | POLLRDHUP | POLLPRI, 0};
    MUST(poll(&watched, 1, 0));
    int waiting = -1;
    ioctl(fd, FIONREAD, &waiting);
    note("%d is %s: flags %o and %d, at %ld, events %x, %d waiting", fd, path, fcntl(fd, F_GETFL),
         fcntl(fd, F_GETFD), lseek(fd, 0, SEEK_CUR), watched.revents, waiting);
}
