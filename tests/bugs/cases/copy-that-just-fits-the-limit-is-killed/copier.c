#include <fcntl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
int main() {
  setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 20, 1 << 20});
  int in = open("in", O_RDONLY), out = creat("out", 0600);
  long count;
  while ((count = sendfile(out, in, 0, 1 << 23)) > 0) {}
  return count < 0;
}
