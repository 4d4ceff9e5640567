// A forked child stores to four pages of a private mapping. While it waits, its parent cuts the file short and fills it anew.
// The child says what it then has. They do so for three lengths.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 4 };
static int file;

static void fill(char letter) {
  char bytes[PAGES * PAGE];
  pwrite(file, memset(bytes, letter, sizeof bytes), sizeof bytes, 0);
}

int main(void) {
  int up[2], down[2];
  char byte, seen[PAGES + 1] = "";
  file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), pipe(up), pipe(down), fill('o');
  volatile char *data = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  if (!fork()) {
    usleep(1000);
    for (char letter = 'A'; letter <= 'C'; letter++) {
      for (int i = 0; i < PAGES; i++) data[i * PAGE] = letter;
      write(up[1], "", 1), read(down[0], &byte, 1);
      for (int i = 0; i < PAGES; i++) seen[i] = data[i * PAGE];
      printf("%s ", seen);
    }
    return 0;
  }
  read(up[0], &byte, 1), ftruncate(file, PAGE), fill('x'), write(down[1], "", 1);
  read(up[0], &byte, 1), close(open("data", O_WRONLY | O_TRUNC)), fill('y'), write(down[1], "", 1);
  read(up[0], &byte, 1), ftruncate(file, 2 * PAGE + 1), fill('z'), write(down[1], "", 1);
  int status;
  return wait(&status), status != 0;
}
