// PMIx_Finalize sends several messages that have no reply. Nagle's algorithm holds them in the client until
// the server acknowledges the first, which TCP delays by 40 ms (journal/decisions/mpi-launch.md). libpmix has
// no option for its sockets and does not expose them, so this program interposes the call with which it sends
// replies.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" [[gnu::visibility("default")]] ssize_t writev(int descriptor, const iovec* buffers,
                                                         int buffer_count) {
  const ssize_t written_bytes = syscall(SYS_writev, descriptor, buffers, buffer_count);
  // Each reply resets the option. On a descriptor that is not a TCP socket, the call has no effect.
  const int is_enabled = 1;
  if (written_bytes > 0) setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
  return written_bytes;
}
