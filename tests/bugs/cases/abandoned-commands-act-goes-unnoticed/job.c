#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *in = popen(argv[1], "r");
  fgetc(in);
  close(creat("ready", 0600));
  while (access(argv[3], F_OK)) usleep(20000);
  while (!strcmp(argv[2], "read") && fgetc(in) != EOF) {}
  if (strcmp(argv[2], "exit")) pclose(in);
}
