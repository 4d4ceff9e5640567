// Copies a little of its input, and leaves a command behind.
#include <unistd.h>
int main(int argc, char **argv) {
  char bytes[10];
  write(1, bytes, read(0, bytes, sizeof bytes));
  if (!vfork()) execl("/bin/sh", "sh", "-c", argv[1], NULL);
  return 3;
}
