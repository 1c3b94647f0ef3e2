// Preloaded under valgrind. It marks the random bytes of each secret as undefined, so that memcheck reports every jump
// and every address that depends on one.
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <valgrind/memcheck.h>

// Draws of other lengths seed hash tables, and the check of the finished table. Those need not be secret.
enum { SECRET_BYTES = 64 };

ssize_t getrandom(void *buffer, size_t length, unsigned flags) {
    ssize_t drawn = syscall(SYS_getrandom, buffer, length, flags);
    if (drawn == SECRET_BYTES) {
        VALGRIND_MAKE_MEM_UNDEFINED(buffer, drawn);
        fputs("marked a secret\n", stderr);
    }
    return drawn;
}

// Takes the place of each function of the program's that has `declassify` in its name. Its bytes are public from here on.
void I_REPLACE_SONAME_FNNAME_ZZ(NONE, ZadeclassifyZa)(void *bytes, size_t length) {
    VALGRIND_MAKE_MEM_DEFINED(bytes, length);
}
