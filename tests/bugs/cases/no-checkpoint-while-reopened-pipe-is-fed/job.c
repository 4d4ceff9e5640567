#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char name[40];
  long sum = 0, number;
  FILE *command = popen("seq 100000", "r");
  sprintf(name, "/dev/fd/%d", fileno(command));
  FILE *in = fopen(name, "r");
  fscanf(in, "%ld", &sum), close(creat("ready", 0600));
  while (access(argv[1], F_OK)) usleep(20000);
  while (fscanf(in, "%ld", &number) == 1) sum += number;
  printf("sum %ld status %d\n", sum, pclose(command));
}
