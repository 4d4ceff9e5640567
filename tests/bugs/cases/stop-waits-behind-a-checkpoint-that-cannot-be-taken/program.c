// Keeps a deleted directory open.
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  open("gone", O_RDONLY);
  rmdir("gone");
  write(2, "waiting\n", 8);
  for (;;) usleep(20000);
}
