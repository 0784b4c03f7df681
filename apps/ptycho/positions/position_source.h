// Receives scan positions while a scan runs (docs/input-formats.md).
#pragma once

#include "ptycho/formats/messages/position_parser.h"
#include "ptycho/gateway/link_health.h"

namespace lockstep::ptycho {

/// Returns whether `text` is a URL instead of a file's path.
bool is_position_url(std::string_view text);

/// Returns kInvalidArgument if PositionSource::connect does not support `url` or `options`.
Status validate_position_source(std::string_view url, const PositionStreamOptions& options);

/// Returns whether the source gives each message to only one of its connections.
bool is_pushed_position_url(std::string_view url);

/// read_events connects and reconnects. Not thread-safe.
class PositionSource {
 public:
  /// `url` is pandabox://HOST[:PORT], or for JSON messages tcp://HOST:PORT of a ZeroMQ PUB socket or
  /// pull+tcp://HOST:PORT of a PUSH socket. Does not wait for the connection.
  static Result<std::unique_ptr<PositionSource>> connect(std::string_view url,
                                                         const PositionStreamOptions& options);
  virtual ~PositionSource() = default;

  /// Waits at most `timeout` for input or a change of the connection, and returns the resulting events, which
  /// may be none. An attempt to connect can take a few seconds. An error affects only this call. A PandABox
  /// capture that is interrupted by malformed data or a lost connection ends with a kEnd event that has the
  /// cause.
  virtual Result<std::vector<PositionEvent>> read_events(Duration timeout) = 0;

  /// Makes read_events close the connection when that loses no message, and open no other.
  virtual void request_close() = 0;
  virtual bool has_closed() const = 0;

  /// These return the state at the last call of read_events.
  virtual const LinkHealth& get_link_health() const = 0;
  bool is_connected() const { return get_link_health().is_connected(); }
};

}  // namespace lockstep::ptycho
