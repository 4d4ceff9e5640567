// A script's interpreter may be a script too. One that leads nowhere leaves the caller running.
#include "guest.h"

static void write_script(const char *name, const char *text) {
    int fd = MUST(open(name, O_WRONLY | O_CREAT | O_TRUNC, 0700));
    write_text(fd, text);
    OK(close(fd));
}

static void fails(const char *text, int error) {
    write_script("bad", text);
    CHECK_FAILS(execl("./bad", "bad", NULL), error);
}

int main(void) {
    RUN(fails("#!./absent\n", ENOENT));
    RUN(fails("#!./bad\n", ELOOP));
    RUN(fails("#! \n", ENOEXEC));
    RUN(fails("#!/\n", EACCES));
    RUN(fails("\177ELF", ENOEXEC));
    write_script("inner", "#! /bin/echo  one  argument \n");
    write_script("outer", "#!./inner\n");
    MUST(execl("./outer", "forgotten", "last", NULL));
}
