// Appends a line to `journal` before the file ../go appears, and one after. Then it waits for ../end.
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  int journal = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0600);
  write(journal, "one\n", 4);
  while (access("../go", F_OK)) usleep(20000);
  write(journal, "two\n", 4);
  while (access("../end", F_OK)) usleep(20000);
}
