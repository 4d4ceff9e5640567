// The program asks by writing an odd number. The other process answers with the next, and counts the answers that are undone.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int file = open("data", O_RDWR);
  long seen, answer = 0;
  while (argc > 1) {
    pread(file, &seen, 8, 0);
    if (seen % 2 == 0) continue;
    if (seen + 1 == answer) close(creat("undone", 0600));
    answer = seen + 1;
    pwrite(file, &answer, 8, 0);
  }
  mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  for (long question = 1; question < 4000 && access("undone", F_OK); question += 2) {
    pwrite(file, &question, 8, 0);
    do pread(file, &seen, 8, 0); while (seen != question + 1);
  }
  printf("%d\n", !access("undone", F_OK));
}
