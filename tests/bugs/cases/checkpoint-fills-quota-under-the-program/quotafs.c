// quotafs BACKING MOUNT: shows BACKING as if it were a quota on a large disk. A write that finds no room fails at once, with EDQUOT.
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdio.h>
#include <unistd.h>
#define AT(path) (path[1] ? path + 1 : ".")
#define DO(call) ({ long r = (call); r >= 0 ? r : errno == ENOSPC ? -EDQUOT : -errno; })
typedef struct fuse_file_info Open;
static void *init(struct fuse_conn_info *link, struct fuse_config *config) {
  config->use_ino = 1, config->entry_timeout = config->attr_timeout = 0;
  return 0;
}
static int getattr(const char *p, struct stat *s, Open *o) { return DO(o ? fstat(o->fh, s) : lstat(AT(p), s)); }
static int create(const char *p, mode_t m, Open *o) {
  int fd = DO(open(AT(p), o->flags & ~(O_ACCMODE | O_APPEND) | O_RDWR, m));
  o->fh = fd;
  return fd < 0 ? fd : 0;
}
static int open_(const char *p, Open *o) { return create(p, 0, o); }
static int read_(const char *p, char *b, size_t n, off_t at, Open *o) { return DO(pread(o->fh, b, n, at)); }
static int write_(const char *p, const char *b, size_t n, off_t at, Open *o) {
  int done = DO(pwrite(o->fh, b, n, at));
  return done < 0 || done == n ? done : -EDQUOT;
}
static int release(const char *p, Open *o) { return close(o->fh); }
static int truncate_(const char *p, off_t n, Open *o) { return DO(o ? ftruncate(o->fh, n) : truncate(AT(p), n)); }
static int list(const char *p, void *b, fuse_fill_dir_t add, off_t at, Open *o, enum fuse_readdir_flags f) {
  DIR *d = opendir(AT(p));
  if (!d) return -errno;
  for (struct dirent *e; (e = readdir(d));) add(b, e->d_name, 0, 0, 0);
  return closedir(d);
}
static int mkdir_(const char *p, mode_t m) { return DO(mkdir(AT(p), m)); }
static int mknod_(const char *p, mode_t m, dev_t d) { return DO(mknod(AT(p), m, d)); }
static int unlink_(const char *p) { return DO(unlink(AT(p))); }
static int rmdir_(const char *p) { return DO(rmdir(AT(p))); }
static int rename_(const char *p, const char *q, unsigned f) { return f ? -EINVAL : DO(rename(AT(p), AT(q))); }
static int link_(const char *p, const char *q) { return DO(link(AT(p), AT(q))); }
static int symlink_(const char *to, const char *p) { return DO(symlink(to, AT(p))); }
static int readlink_(const char *p, char *b, size_t n) { int r = DO(readlink(AT(p), b, n - 1)); return r < 0 ? r : (b[r] = 0); }
static int chmod_(const char *p, mode_t m, Open *o) { return DO(chmod(AT(p), m)); }
static int times_(const char *p, const struct timespec t[2], Open *o) { return DO(utimensat(AT_FDCWD, AT(p), t, AT_SYMLINK_NOFOLLOW)); }
// A quota does not show here.
static int statfs_(const char *p, struct statvfs *s) { int r = DO(statvfs(".", s)); s->f_blocks = s->f_bfree = s->f_bavail = 1 << 28; return r; }
int main(int argc, char **argv) {
  static struct fuse_operations all = {.init = init, .getattr = getattr, .create = create, .open = open_, .read = read_, .write = write_,
    .release = release, .truncate = truncate_, .readdir = list, .mkdir = mkdir_, .mknod = mknod_, .unlink = unlink_, .rmdir = rmdir_, .rename = rename_,
    .link = link_, .symlink = symlink_, .readlink = readlink_, .chmod = chmod_, .utimens = times_, .statfs = statfs_};
  struct fuse_args args = FUSE_ARGS_INIT(1, argv);
  struct fuse *fs = fuse_new(&args, &all, sizeof all, 0);
  return !fs || fuse_mount(fs, argv[2]) || chdir(argv[1]) || fuse_loop(fs);
}
