#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile char *flag(const char *name, long len) {
  return mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, open(name, O_RDWR), 0);
}
int main(void) {
  volatile char *small = flag("small", 4096), *large = flag("large", 1 << 20);
  for (long i = 0; i < 200000000; i++) *small;
  if (*large) return 1;
  creat("ready", 0600);
  while (!*small) {}
  unlink("ready");
  while (!*large) {}
}
