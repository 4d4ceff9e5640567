// Opens its own output by freopen, as for `-o out`. It writes the second half once there is a file `go`.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  freopen("out", "w", stdout);
  printf("first "), fflush(stdout);
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  puts("second");
}
