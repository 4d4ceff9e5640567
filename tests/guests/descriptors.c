// The less common kinds of descriptor, and what can be done to a file through one.
// children: yes
#include "guest.h"
#include <dirent.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/statfs.h>

static int counter;

static void count_later(void) {
    sleep_ns(20 * MS);
    OK(eventfd_write(counter, 7));
}

static void epoll_wakes_for_a_counter(void) {
    int set = MUST(epoll_create1(0));
    struct epoll_event event = {EPOLLIN, {.u64 = 0x1122334455667788}}, found[2];
    counter = MUST(eventfd(0, 0));
    OK(epoll_ctl(set, EPOLL_CTL_ADD, counter, &event));
    OK(epoll_wait(set, found, 2, 5));
    pthread_t other = start(count_later);
    CHECK_EQ(epoll_wait(set, found, 2, -1), 1);
    OK(memcmp(found, &event, sizeof event));
    join(other);
    OK(close(counter));
    OK(epoll_wait(set, found, 2, 0));
}

static void a_socket_pair_keeps_its_packets(void) {
    int ends[2];
    char packet[16];
    OK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
    CHECK_EQ(send(ends[0], "one", 3, 0), 3);
    write_text(ends[0], "three");
    CHECK_EQ(recv(ends[1], packet, sizeof packet, MSG_PEEK), 3);
    CHECK_EQ(read(ends[1], packet, sizeof packet), 3);
    CHECK_EQ(recv(ends[1], packet, sizeof packet, 0), 5);
    CHECK_FAILS(recv(ends[1], packet, sizeof packet, MSG_DONTWAIT), EAGAIN);
    OK(shutdown(ends[0], SHUT_WR));
    CHECK_FAILS(send(ends[0], "x", 1, MSG_NOSIGNAL), EPIPE);
}

static void closing_any_duplicate_releases_a_lock(void) {
    int fd = create_file("locked"), other = MUST(open("locked", O_RDWR));
    struct flock lock = {.l_type = F_WRLCK, .l_start = 3, .l_len = 4}, found = {.l_type = F_WRLCK};
    OK(fcntl(fd, F_SETLK, &lock));
    OK(system("true"));
    OK(truncate("locked", 5));
    int emptier = MUST(open("locked", O_RDONLY | O_TRUNC));
    OK(fcntl(other, F_OFD_GETLK, &found));
    CHECK(found.l_start == 3 && found.l_len == 4 && found.l_pid == getpid());
    OK(close(MUST(dup(fd))));
    OK(fcntl(other, F_OFD_SETLK, &lock));
    OK(close(emptier));
}

static void copies_move_the_right_offsets(void) {
    int from = MUST(memfd_create("from", 0)), to = create_file("to"), last = create_file("last");
    off_t offset = 2;
    write_text(from, "abcdef");
    CHECK_EQ(sendfile(to, from, &offset, 100), 4);
    CHECK(offset == 6 && file_holds(to, "cdef"));
    offset = 1;
    CHECK_EQ(copy_file_range(to, &offset, last, NULL, 2, 0), 2);
    CHECK(offset == 3 && lseek(last, 0, SEEK_CUR) == 2 && file_holds(last, "de"));
}

static void attributes_stick(void) {
    int fd = create_file("attributes");
    struct stat status;
    struct statx extended;
    struct statfs system;
    OK(fchmod(fd, 0640));
    OK(fchown(fd, -1, getegid()));
    OK(truncate("attributes", 11));
    OK(futimens(fd, (struct timespec[]){{1, 0}, {2, 0}}));
    OK(stat("attributes", &status));
    CHECK(status.st_mode == (S_IFREG | 0640) && status.st_size == 11 && status.st_atime == 1);
    OK(statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &extended));
    CHECK(extended.stx_ino == status.st_ino && extended.stx_mtime.tv_sec == 2);
    OK(statfs(".", &system));
    CHECK(system.f_bsize > 0 && system.f_namelen > 0);
    CHECK_FAILS(stat("attributes/", &status), ENOTDIR);
    CHECK_FAILS(stat("", &status), ENOENT);
    CHECK_FAILS(truncate(".", 0), EISDIR);
}

static long entries_in(const char *path) {
    DIR *directory = opendir(path);
    long count = 0;
    for (struct dirent *entry; (entry = readdir(directory));) count += entry->d_name[0] != '.';
    OK(closedir(directory));
    return count;
}

static void proc_lists_ours_alone(void) {
    OK(close_range(3, ~0U, 0));
    CHECK_EQ(entries_in("/proc/self/fd"), 4);
    CHECK_EQ(entries_in("/proc/self/task"), 1);
}

static long mapped_pages(int statm) {
    char text[128] = {0};
    MUST(pread(statm, text, sizeof text - 1, 0));
    return atol(text);
}

static void proc_is_fresh_at_each_reading(void) {
    int statm = MUST(open("/proc/self/statm", O_RDONLY));
    long before = mapped_pages(statm);
    map_pages(100, READ_WRITE);
    CHECK_EQ(mapped_pages(statm), before + 100);
}

static void the_limit_holds(void) {
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){8, 8}));
    while (dup(0) != -1) continue;
    CHECK_FAILS(open("never", O_CREAT | O_WRONLY, 0600), EMFILE);
    CHECK_FAILS(access("never", F_OK), ENOENT);
    CHECK_FAILS(dup2(0, 8), EBADF);
}

int main(void) {
    RUN(proc_lists_ours_alone());
    RUN(proc_is_fresh_at_each_reading());
    RUN(everywhere(epoll_wakes_for_a_counter));
    RUN(everywhere(a_socket_pair_keeps_its_packets));
    RUN(join(start(closing_any_duplicate_releases_a_lock)));
    RUN(everywhere(copies_move_the_right_offsets));
    RUN(everywhere(attributes_stick));
    RUN(the_limit_holds());
}
