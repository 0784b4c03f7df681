// What glibc 2.28 and its kernel headers lack. The numbers are those of x86-64.
#pragma once

#include <sys/syscall.h>

#include <cstdio>
#include <cstring>

#ifndef SYS_pidfd_send_signal
#define SYS_pidfd_send_signal 424
#endif
#ifndef SYS_pidfd_open
#define SYS_pidfd_open 434
#endif
#ifndef SYS_close_range
#define SYS_close_range 436
#endif

#if !__GLIBC_PREREQ(2, 32)
extern "C" const char* const sys_sigabbrev[];

inline const char* sigabbrev_np(int signal_number) { return sys_sigabbrev[signal_number]; }

inline const char* strerrordesc_np(int error_number) {
  return error_number < sys_nerr ? sys_errlist[error_number] : "Unknown error";
}
#endif
